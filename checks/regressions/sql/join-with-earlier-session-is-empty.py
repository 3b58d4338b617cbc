#!/usr/bin/env python3
"""A key has a burst every 4 s. A join of each session with those that ended in the 5 s before it must find them, or be refused.
--control: the earlier sessions come from a LAGGED window."""
from rig import *

STREAM = "CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT);"
QUERY = f"""CREATE QUERY q AS WITH outages AS (
  SELECT THIS_SECOND() AS ts, k, window_start AS began, window_end AS ended
  FROM SESSION(TABLE s, DESCRIPTOR(ts), DESCRIPTOR(k), INTERVAL '1' SECOND, INTERVAL '3' SECOND) GROUP BY k, window_start, window_end)
SELECT a.began, b.began AS earlier
FROM outages a LEFT JOIN {"LAGGED(TABLE outages, DESCRIPTOR(ts), INTERVAL '20' SECOND)" if CONTROL else "outages"} b
  ON b.k = a.k AND b.ended BETWEEN a.began - INTERVAL '5' SECOND AND a.began;"""


def scenario(c):
    status, reply = c.api("queries", QUERY.encode())
    if status == 400 and not CONTROL:
        fine(f"it was refused: {reply}")
    need(status == 200, reply)
    first = reply["queries"][0]["first_window"]
    c.windows("a-1", "q", first, first)
    for _ in range(4):
        need(c.send(c.nodes, {"source": "p", "rows": [{"k": 1}]})[0] == 200, "a row was refused")
        time.sleep(4)
    rows = [row for event in c.windows("a-1", "q", first, this_window()).values() for row in event["rows"]]
    need(len(rows) == 4, f"the sessions were {rows}")
    wanted, shown = [row["began"] for row in rows[:-1]], [row["earlier"] for row in rows[1:]]
    verdict(int(shown != wanted), f"the earlier sessions began at {wanted}, and the join gave {shown}")


Cluster({"a": 3}, STREAM).run(scenario)
