#!/usr/bin/env python3
"""A client sends a DROP TABLE while the placer is paused for a second, and hangs up before it wakes. Each node gets such requests in turn.
--control sends a SELECT instead."""
from rig import *

TURNS = range(6)
c = Cluster({"ams": 3}, TOTALS + "".join(f"CREATE TABLE t{turn} (k BIGINT, PRIMARY KEY (k));" for turn in TURNS)).form()
tables = lambda: [table["table"] for table in c.must("tables")["tables"]]
need(len(tables()) == len(TURNS), "the tables were not made")
ran = []
for turn in TURNS:
    placer, node = need(eventually(c.placer), "no placer"), c.nodes[turn % 3]
    c.pause(placer)
    time.sleep(0.1)
    status, reply = c.call(node, "/v1/sql", f"SELECT * FROM t{turn};" if CONTROL else f"DROP TABLE t{turn};", timeout=0.3)
    need(CONTROL or status == 0, f"the DROP got {status} {reply}")
    time.sleep(0.6)
    c.resume(placer)
    time.sleep(3)
    if f"t{turn}" not in tables():
        ran.append("at the paused node" if node == placer else "through another node")
conclude(ran and f"{len(ran)} of {len(TURNS)} abandoned DROPs ran: {ran}")
