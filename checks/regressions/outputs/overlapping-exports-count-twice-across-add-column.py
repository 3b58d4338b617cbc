#!/usr/bin/python3
"""A probe sends a field that is no column yet. One export is made, the stream gains that column, and a second export overlaps the first.
`braid run` over both must count each row once. With --control the column is added only after both exports."""
from exporting import *

own_network()
STREAM = "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT);\n"
QUERY = "CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;\n"
ADD = "ALTER STREAM s ADD COLUMN ttl BIGINT;\n"
c = Cluster({"ams": 3}, STREAM + QUERY).form()
Probe(c, c.nodes, "probe", lambda: [{"v": random.randrange(10**6), "ttl": 57} for _ in range(5)], stream="s")
first = this_window() + 2
time.sleep(14)
os.mkdir("exports")
export(c, "s", "exports/1.jsonl", first, first + 9)
if not CONTROL:
    c.must("sql", ADD)
time.sleep(max(3, first + 17 - time.time()))
export(c, "s", "exports/2.jsonl", first + 5, first + 14)
if CONTROL:
    c.must("sql", ADD)
given = c.windows("ams-1", "q", first, first + 14)
conclude(unmarked_differences(given, run(c, STREAM + ADD + QUERY, "q", "--input", "s=exports")))
