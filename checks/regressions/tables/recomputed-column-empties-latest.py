#!/usr/bin/env python3
"""A replacement computes a column of its LATEST in another way. --control changes only what the query makes of the table."""
from rig import *

QUERY = """CREATE OR REPLACE QUERY q AS WITH scaled AS (SELECT ts, k, {} AS v FROM m)
SELECT COUNT(*) AS n, {}(v) AS v FROM LATEST(TABLE scaled, DESCRIPTOR(ts), DESCRIPTOR(k));"""

c = Cluster({"ams": 3}, "CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, v BIGINT);" + QUERY.format("v * 2", "MAX")).form()
waiting = []
Probe(c, c.nodes, "p", lambda: [waiting.pop() for _ in range(len(waiting))])
console = Console(c, "ams-1", "q")
keys = lambda: console.windows[-1]["rows"][0]["n"]
need(console.flows(), "no windows")
waiting += [{"k": k, "v": 1} for k in range(100)]
need(eventually(lambda: keys() == 100), "the table did not fill")
status, reply = c.api("queries", QUERY.format("v * 2", "SUM") if CONTROL else QUERY.format("v * 3", "MAX"))
say(status, reply)
need(status in (200, 409), "the replacement failed")
last = this_window() + 15
need(eventually(lambda: console.last() >= last), "no windows")
conclude(keys() != 100 and f"the replacement got {status}, and the table of 100 keys now has {keys()}")
