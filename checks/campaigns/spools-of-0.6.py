#!/usr/bin/env python3
"""Three agents of 0.6 are killed with rows in their spools: one named its small site, one had been told its site, and one never heard of it.
This build's agents must bring each row to its own site. RELEASE_0_6 names a built checkout of 0.6. --control has this build's agent both times."""
import glob
from rig import *

old = HOME if CONTROL else need(os.environ.get("RELEASE_0_6"), "RELEASE_0_6 must name a built checkout of 0.6")
COLUMNS = "ts TIMESTAMP NOT NULL, v BIGINT"
c = Cluster({"ams": 3, "rtm": 1}, f"CREATE STREAM s ({COLUMNS}); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;").form()
first = this_window()
trio, ams = sorted(next(site for site in c.must("network")["sites"] if site["name"] == "rtm")["ingest"][0]), c.names("ams")
agent = lambda v, nodes, *more: ["agent", "--format", "jsonl", "--stream", "s", "--columns", COLUMNS, "--source", f"p{v}", "--spool", "spool", "--to", c.urls(nodes), *more]
c.pause(*c.nodes)
runs = [launch([old + "/bin/braid", *words], f"{v}.log", {"BRAID_JAVA_OPTS": TOOL}, stdin=subprocess.PIPE)
        for v, words in enumerate([agent(1, trio, "--site", "rtm"), agent(2, ams), agent(3, ams)], 1)]
for v, process in enumerate(runs, 1):
    os.write(process.stdin.fileno(), b'{"v": %d}\n' % v)
need(eventually(lambda: all("1 rows sent" in text_of(f"{v}.log") for v in (1, 2, 3)), 60), "the rows were not spooled")
time.sleep(1)
for process in runs:
    kill(process)
# As 0.6 noted what its nodes told it, which this build's no longer do.
open(glob.glob("spool/s+p2+*")[0] + "/site", "w").write(f"ams\n[{c.urls(ams).replace(',', ', ')}]\n")
c.resume(*c.nodes)
for words in agent(1, ams), agent(2, trio, "--site", "rtm"), agent(3, ams[::-1]):
    say(braid(*words, text="").stderr)
time.sleep(2)
saved = {site: sorted(row["v"] for batch in c.export(f"{site}-1", first, this_window())[1] for row in batch["rows"]) for site in ("ams", "rtm")}
verdict(int(saved != {"ams": [2, 3], "rtm": [1]}), f"the sites have {saved}")
