#!/usr/bin/env python3
"""An ASOF JOIN must give each row the total of the last 3 s window that had ended, or be refused. --control: the totals are of every third second, with no TUMBLE."""
from rig import *

STREAM = "CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT);"
ROWS = ("s WHERE EPOCH_MS(ts) / 1000 % 3 = 2 GROUP BY k" if CONTROL
        else "TUMBLE(TABLE s, DESCRIPTOR(ts), INTERVAL '3' SECOND) GROUP BY window_start, window_end, k")
QUERY = """CREATE QUERY {} AS WITH totals AS (SELECT {} AS ts, k, COUNT(*) AS n FROM {})
SELECT s.ts, t.ts AS matched FROM s ASOF LEFT JOIN totals t ON s.k = t.k AND s.ts >= t.ts;"""
# Each total's time, and how long that is before its window's end.
TIMES = {"by_second": ("THIS_SECOND()", 1000), **({} if CONTROL else {"by_end": ("window_end", 0)})}


def scenario(c):
    statuses = {name: c.api("queries", QUERY.format(name, column, ROWS).encode())[0] for name, (column, _) in TIMES.items()}
    need(set(statuses.values()) <= {200, 400}, statuses)
    Probe(c, c.nodes, "p", lambda: [{"k": 1}], "s")
    first, wrong = this_window() + 9, []
    for name in (name for name in TIMES if statuses[name] == 200):
        early = TIMES[name][1]
        rows = need([row for event in c.windows("a-1", name, first, first + 8).values() for row in event["rows"]], "no rows came")
        if bad := [row for row in rows if row["matched"] != (row["ts"] + early) // 3000 * 3000 - early]:
            wrong.append(f"{name}: {len(bad)} of {len(rows)} rows lack the nearest total, such as {bad[0]}")
    conclude(wrong)


Cluster({"a": 3}, STREAM).run(scenario)
