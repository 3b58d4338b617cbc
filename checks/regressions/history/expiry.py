#!/usr/bin/env python3
"""Raw rows that only Parquet still has must outlive empty disks, a damaged file, and the retirement of their trio with the removal of its nodes."""
import collections, glob, itertools
from rig import *

own_network()
PATH, saved, ids = "/v1/streams/s/batches", collections.defaultdict(lambda: [0, 0]), itertools.count(1)


def send(began):
    for n in itertools.count():
        until = max(began + 1, now() - random.choice([0, 0, 20_000])); begin = max(began, until - 1500)
        rows = [{"ts": random.randrange(begin, until), "v": next(ids), "pad": random.randbytes(20).hex() * 100} for _ in range(random.choice([3, 3, 100, 200]))]
        if n % 2: rows = [{**row, "source": f"via-{row['v'] % 3}"} for row in rows]
        batch = {"source": f"p{n}", "from": begin, "until": until, "last": True, "rows": rows}
        late = need(eventually(lambda: (r := c.call(random.choice(c.nodes), PATH, batch))[0] == 200 and r[1], 30), "not saved")["late_windows"]
        for row in rows:
            total = saved[row.get("source", batch["source"]), row["ts"] // 1000 in late]
            total[0] += 1; total[1] += row["v"]
        if now() > began + 60_000: return
        time.sleep(.1)


def check(after):
    for attempt in range(12):
        status, reply = c.call(random.choice(c.nodes[:3]), "/v1/select", "SELECT source, late, count(pad) AS n, sum(v)::BIGINT AS s, max(length(pad)) FROM s GROUP BY 1, 2", 100)
        if status == 200: break
        say("  ", status, reply); time.sleep(5)
    else: verdict(1, f"no answer after {after}: {reply}")
    say(after, sum(r["n"] for r in reply["rows"]), "rows of", sum(n for n, _ in saved.values()))
    if {(r["source"], r["late"]): [r["n"], r["s"]] for r in reply["rows"]} != saved: verdict(1, "a wrong answer after " + after)


def await_second_copy(node):
    need(eventually(lambda: c.braid("ok-to-stop", node).returncode == 0, 120), "never ok to stop " + node)


def damage(node, what):
    await_second_copy(node)
    for path in need(glob.glob(node + "/data/history/rows/s/*/*/*.parquet"), "no files at " + node):
        with open(path, "r+b") as file: file.seek(os.path.getsize(path) // 2); file.write(b"damage")
    check(what)


def scenario(c):
    send(began := now())
    need(eventually(lambda: c.call("ams-1", f"{PATH}?from={began // 1000 + 30}&to={began // 1000 + 30}")[0] == 410, 400), "nothing expired")
    check("expiry")
    damage("ams-1", "damage")
    for node in ("ams-2", "ams-1", "ams-5"):
        await_second_copy(node)
        c.kill(node); shutil.rmtree(node); c.start(node); c.ready(node)
        check("an empty disk at " + node)
    damage("ams-4", "damage in the trio that will retire")
    c.file["sites"][0]["ingest"] = [c.nodes[:3]]; c.save(); c.command("site", "add", "ams")
    need(eventually(lambda: all(set(t["members"]) <= set(c.nodes[:3]) for t in c.call("ams-1", "/v1/trios")[1]["trios"]), 200), "the seats did not move")
    for node in c.nodes[3:]:
        c.command("nodes", "drain", node)
        need(eventually(lambda: c.command("nodes", "remove", node).returncode == 0 or time.sleep(5), 120), "not removed")
        c.kill(node)
    check("the trio's retirement")
    damage("ams-1", "damage at the end")
    verdict(0, "every answer was whole")


c = Cluster({"ams": {"nodes": 6, "streams": ["s"]}}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT, pad VARCHAR) WITH (retention = '1 d');", retention="1m")
c.file["sites"][0]["ingest"] = [c.nodes[:3], c.nodes[3:]]; c.save()
c.run(scenario)
