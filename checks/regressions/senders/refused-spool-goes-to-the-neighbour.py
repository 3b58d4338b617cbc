#!/usr/bin/env python3
"""The site rtm has yet to be given a stream. An agent with --site rtm spools a row of it while its nodes are away. The next run has the same first
address, and names no site. rtm exists and refuses the row, so it must not be saved as ams's. With --control rtm ingests the stream."""
from rig import *

COLUMNS = "ts TIMESTAMP NOT NULL, v BIGINT"
c = Cluster({"ams": 3, "rtm": 1}, f"CREATE STREAM s ({COLUMNS}); CREATE STREAM other ({COLUMNS});", streams=["s", "other"])
if not CONTROL:
    c.site("rtm")["streams"] = ["other"]
    c.save()
c.form()
first = this_window()
trio = sorted(next(site for site in c.must("network")["sites"] if site["name"] == "rtm")["ingest"][0])
agent = lambda nodes, *more: ["agent", "--format", "jsonl", "--stream", "s", "--columns", COLUMNS, "--source", "p", "--spool", "spool",
                              "--to", c.urls(nodes), *more]
c.pause(*trio)
cut_off = tool("1.log", *agent(trio, "--site", "rtm"), stdin=subprocess.PIPE)
os.write(cut_off.stdin.fileno(), b'{"v": 1}\n')
time.sleep(14)
kill(cut_off)
c.resume(*trio)
time.sleep(8)
c.command(*agent(sorted(c.names("ams"), key=lambda node: node != trio[0])), text="")
time.sleep(2)
status, batches = c.export("ams-1", first, this_window())
need(status == 200, "no export")
conclude(any(batch["rows"] for batch in batches) and f"ams has rtm's row: {[batch for batch in batches if batch['rows']]}")
