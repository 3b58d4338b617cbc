#!/usr/bin/env python3
"""An agent with no --site spools rows for a small site while it is cut off. The next run has --site, and its addresses in another order.
That must send the rows. A run with the neighbour's addresses must name the spool and leave it, until a run like that comes.
With --control that run is left out."""
from rig import *

COLUMNS = "ts TIMESTAMP NOT NULL, v BIGINT"
c = Cluster({"ams": 3, "rtm": 1}, f"CREATE STREAM s ({COLUMNS}); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;").form()
first = this_window()
trio = sorted(next(site for site in c.must("network")["sites"] if site["name"] == "rtm")["ingest"][0])
agent = lambda source, nodes, *more: ["agent", "--format", "jsonl", "--stream", "s", "--columns", COLUMNS, "--source", source, "--spool", "spool",
                                      "--to", c.urls(nodes), *more]
c.pause(*trio)
cut_off = [tool(f"{v}.log", *agent(f"p{v}", trio), stdin=subprocess.PIPE) for v in (1, 2)]
for v, process in enumerate(cut_off, 1):
    os.write(process.stdin.fileno(), b'{"v": %d}\n' % v)
time.sleep(14)
for process in cut_off:
    kill(process)
c.resume(*trio)
neighbours = braid(*agent("p2", c.names("ams"), "--site", "ams"), text="").stderr if not CONTROL else "unknown site"
if "unknown site" not in neighbours:
    bug("the neighbour's run doesn't name the spool: " + neighbours)
for source in "p1", "p2":
    say(braid(*agent(source, trio[::-1], "--site", "rtm"), text="").stderr)
time.sleep(2)
saved = {site: sorted(row["v"] for batch in c.export(f"{site}-1", first, this_window())[1] for row in batch["rows"]) for site in ("ams", "rtm")}
verdict(int(saved != {"ams": [], "rtm": [1, 2]}), f"the sites have {saved}")
