#!/usr/bin/env python3
"""A key's only row comes late. Two LATEST tables group it alike, and one has a HAVING that the row meets. It must get the row, or be refused.
--control sends it on time."""
from rig import *

QUERY = """CREATE QUERY {} AS WITH sums AS (SELECT MAX(ts) AS ts, k, SUM(v) AS v FROM s GROUP BY k {})
SELECT k, v FROM LATEST(TABLE sums, DESCRIPTOR(ts), DESCRIPTOR(k));"""
ROW = {"k": 1, "v": 5}

c = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT, v BIGINT);" + QUERY.format("plain", "")).form()
status, reply = c.api("queries", QUERY.format("filtered", "HAVING COUNT(*) < 10"))
if status == 422 and "late rows" in reply["error"]:
    fine(f"refused: {reply}")
need(status == 200, reply)
second = this_window() + 3
if not CONTROL:
    c.windows("ams-1", "filtered", second + 2, second + 2)
ts = second * 1000
status, receipt = c.send(c.nodes, {"source": "p", "from": ts, "until": ts + 1, "last": True, "rows": [{"ts": ts, **ROW}]})
need(status == 200 and receipt["late_windows"] == ([] if CONTROL else [second]), f"the batch got {status} {receipt}")
last = this_window() + 10
plain, filtered = (c.windows("ams-1", query, last, last)[last]["rows"] for query in ("plain", "filtered"))
need(plain == [ROW], f"the table with no HAVING has {plain}")
conclude(filtered != plain and f"the table with a HAVING has {filtered}, and the other {plain}")
