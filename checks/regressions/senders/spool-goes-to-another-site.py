#!/usr/bin/env python3
"""One host sends for two small sites, whose trios share nodes. See spool-goes-to-another-site.md.
--control gives each agent a spool directory of its own."""
from rig import *

c = Cluster({site: dict(nodes=2, region="r-" + site) for site in ("ams", "fra")}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, meant VARCHAR);"
            "CREATE QUERY q AS SELECT site, meant, COUNT(*) AS n FROM s GROUP BY site, meant;", jit=True, patience=10).form()
time.sleep(3)
first = int(time.time())
trios = {site["name"]: c.urls(site["ingest"][0]) for site in c.call("ams-1", "/v1/catalog")[1]["sites"]}
say("the sites' ingest nodes:", trios)


def agent(site, log):
    return tool(log, "agent", "--format", "jsonl", "--stream", "s", "--columns", "ts TIMESTAMP, meant VARCHAR", "--site", site,
                "--to", trios[site], "--spool", "spool-" + site if CONTROL else "spool", stdin=subprocess.PIPE, text=True)


def write(process, site, rows):
    with contextlib.suppress(BrokenPipeError):
        process.stdin.write((json.dumps({"meant": site}) + "\n") * rows)
        process.stdin.flush()


def finish(process):
    with contextlib.suppress(BrokenPipeError):
        process.stdin.close()
    return process.wait(60)


ams = agent("ams", "ams.log")
write(ams, "ams", 1)
need(eventually(lambda: "1 " in text_of("ams.log"), 30), "the first agent did not start")
beside = finish(agent("fra", "beside.log"))
say("fra's agent, beside ams's, exits with", beside, text_of("beside.log"))

# The host loses the cluster for some seconds, and restarts meanwhile.
for node in c.nodes:
    os.killpg(c.processes[node].pid, signal.SIGSTOP)
time.sleep(3)
write(ams, "ams", 100)
time.sleep(1)
kill(ams)
for node in c.nodes:
    os.killpg(c.processes[node].pid, signal.SIGCONT)
time.sleep(3)
for site in "fra", "ams":
    say(site, "exits with", finish(agent(site, site + "2.log")), text_of(site + "2.log"))
time.sleep(2)
counts = {}
for event in c.windows("ams-1", "q", first, int(time.time()) - 1, 60).values():
    for row in event["rows"]:
        counts[row["meant"], row["site"]] = counts.get((row["meant"], row["site"]), 0) + row["n"]
done = braid("export", "s", "s.jsonl", "--from", str(first), "--to", "-2")
saved = {}
for batch in map(json.loads, open("s.jsonl")) if need(done.returncode == 0, done.stderr) else []:
    saved[batch["site"]] = saved.get(batch["site"], 0) + len(batch["rows"])
verdict(1 if beside or saved.get("fra") else 0, f"the second agent exits with {beside}; ams's 101 rows are saved at {saved}; counted (meant, site): {counts}")
