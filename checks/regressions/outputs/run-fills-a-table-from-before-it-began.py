#!/usr/bin/python3
"""A stream has rows before a query with a LATEST is created, and more afterwards. An export spans both, and `braid run` over it must give the consoles'
windows, or call them partial. With --control the stream has no rows before the query."""
from exporting import *

own_network()
STREAM = "CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, v BIGINT);\n"
QUERY = "CREATE QUERY routes AS SELECT COUNT(*) AS n FROM LATEST(TABLE s, DESCRIPTOR(ts), DESCRIPTOR(k));\n"
c = Cluster({"ams": 3}, STREAM + "CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;").form()
first = this_window()
if not CONTROL:
    one_off(c, [{"k": k, "v": 1} for k in range(100)])
time.sleep(5)
c.must("sql", QUERY)
began = c.must("queries/routes")["first_window"]
time.sleep(max(0, began + 2 - time.time()))
one_off(c, [{"k": k, "v": 1} for k in range(100, 105)])
time.sleep(6)
last = this_window() - 1
given = c.windows("ams-1", "routes", began, last)
export(c, "s", "s.jsonl", first, last)
conclude(unmarked_differences(given, run(c, STREAM + QUERY, "routes", "--input", "s=s.jsonl", "--from", first, "--to", last)))
