#!/usr/bin/env python3
"""Each side of a FULL JOIN below a LATEST gets a late row for a new key. --control sends them on time."""
from rig import *

c = Cluster({"ams": 3}, """CREATE STREAM a (ts TIMESTAMP NOT NULL, k BIGINT, v BIGINT); CREATE STREAM b (ts TIMESTAMP NOT NULL, k BIGINT, v BIGINT);
CREATE QUERY q AS WITH pairs AS (SELECT THIS_SECOND() AS ts, COALESCE(a.k, b.k) AS k, a.v AS x, b.v AS y FROM a FULL JOIN b ON a.k = b.k)
SELECT k, x, y FROM LATEST(TABLE pairs, DESCRIPTOR(ts), DESCRIPTOR(k));""").form()
second = this_window() + 3
if not CONTROL:
    c.windows("ams-1", "q", second + 2, second + 2)
ts = second * 1000
for key, stream in enumerate("ab"):
    status, receipt = c.send(c.nodes, {"source": "p", "from": ts, "until": ts + 1, "last": True, "rows": [{"ts": ts, "k": key, "v": 5}]}, stream=stream)
    need(status == 200 and receipt["late_windows"] == ([] if CONTROL else [second]), f"the batch got {status} {receipt}")
last = this_window() + 6
rows = c.windows("ams-1", "q", last, last)[last]["rows"]
conclude(rows != [{"k": 0, "x": 5, "y": None}, {"k": 1, "x": None, "y": 5}] and f"the table has {rows}")
