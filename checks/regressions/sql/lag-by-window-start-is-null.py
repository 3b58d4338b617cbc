#!/usr/bin/env python3
"""Each 3 s window's count must come with that of the window before, from a LAG in the order of window_start. --control: by window_end."""
from rig import *

SQL = f"""CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT);
CREATE QUERY q AS
SELECT k, COUNT(*) AS n,
  LAG(COUNT(*)) OVER (PARTITION BY k ORDER BY {"window_end" if CONTROL else "window_start"} RANGE INTERVAL '3' SECOND PRECEDING) AS earlier
FROM TUMBLE(TABLE s, DESCRIPTOR(ts), INTERVAL '3' SECOND)
GROUP BY window_start, window_end, k;"""


def scenario(c):
    Probe(c, c.nodes, "p", lambda: [{"k": 1}] * random.randint(1, 9), "s")
    first = this_window() + 3
    rows = [row for event in c.windows("a-1", "q", first, first + 14).values() for row in event["rows"]]
    need(len(rows) == 5, f"the windows gave {rows}")
    wanted, shown = [row["n"] for row in rows[:-1]], [row["earlier"] for row in rows[1:]]
    verdict(int(shown != wanted), f"the earlier counts were {wanted}, and LAG gave {shown}")


Cluster({"a": 3}, SQL).run(scenario)
