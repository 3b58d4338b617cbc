#!/usr/bin/python3
"""A LATEST table is filled, and its stream is then quiet. `braid run` over an export of the quiet span can't know the table's rows, so it must call
its windows partial. With --control the span has one row."""
from exporting import *

own_network()
SQL = """CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, v BIGINT);
CREATE QUERY routes AS SELECT COUNT(*) AS n FROM LATEST(TABLE s, DESCRIPTOR(ts), DESCRIPTOR(k));"""
c = Cluster({"ams": 3}, SQL).form()
Probe(c, c.nodes, "collector", lambda: [], stream="s")
one_off(c, [{"k": k, "v": 1} for k in range(100)])
time.sleep(3)
first = this_window()
time.sleep(2)
if CONTROL:
    one_off(c, [{"k": 0, "v": 2}])
time.sleep(5)
last = this_window() - 1
given = c.windows("ams-1", "routes", first, last)
export(c, "s", "s.jsonl", first, last)
conclude(unmarked_differences(given, run(c, SQL, "routes", "--input", "s=s.jsonl", "--from", first, "--to", last)))
