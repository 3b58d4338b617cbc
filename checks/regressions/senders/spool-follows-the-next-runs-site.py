#!/usr/bin/env python3
"""Two agents spool rows for a small site while it is cut off. One names the site, and one doesn't. Each one's next run has the same first address,
and is for the neighbouring site. The rows must reach the site of their own run, once the user has named it for the first.
With --control the next runs have another first address."""
from rig import *

COLUMNS = "ts TIMESTAMP NOT NULL, v BIGINT"
c = Cluster({"ams": 3, "rtm": 1}, f"CREATE STREAM s ({COLUMNS}); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;").form()
first = this_window()
trio = sorted(next(site for site in c.must("network")["sites"] if site["name"] == "rtm")["ingest"][0])
neighbour = sorted(c.names("ams"), key=lambda node: (node == trio[0]) == CONTROL)
agent = lambda source, nodes, *more: ["agent", "--format", "jsonl", "--stream", "s", "--columns", COLUMNS, "--source", source, "--spool", "spool",
                                      "--to", c.urls(nodes), *more]
c.pause(*trio)
cut_off = [tool("1.log", *agent("p1", trio), stdin=subprocess.PIPE), tool("2.log", *agent("p2", trio, "--site", "rtm"), stdin=subprocess.PIPE)]
for v, process in enumerate(cut_off, 1):
    os.write(process.stdin.fileno(), b'{"v": %d}\n' % v)
time.sleep(14)
for process in cut_off:
    kill(process)
c.resume(*trio)
for words in agent("p1", neighbour, "--site", "ams"), agent("p2", neighbour), agent("p1", trio, "--site", "rtm"):
    say(braid(*words, text="").stderr)
time.sleep(2)
saved = {site: sorted(row["v"] for batch in c.export(f"{site}-1", first, this_window())[1] for row in batch["rows"]) for site in ("ams", "rtm")}
verdict(int(saved != {"ams": [], "rtm": [1, 2]}), f"the sites have {saved}")
