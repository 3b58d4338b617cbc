#!/usr/bin/env python3
"""Two queries read one LATEST over a long window. The later one has an allowed lateness, and no row is late. --control gives it no lateness."""
from rig import *

QUERY = """CREATE QUERY {} AS WITH totals AS (
  SELECT THIS_SECOND() AS ts, k, COUNT(*) AS n FROM HOP(TABLE m, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '2' HOUR) GROUP BY k)
SELECT SUM(n) AS n FROM LATEST(TABLE totals, DESCRIPTOR(ts), DESCRIPTOR(k));"""

c = Cluster({"ams": 3}, "CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL);").form()
waiting = []
probe = Probe(c, c.nodes, "p", lambda: [waiting.pop() for _ in range(len(waiting))])
time.sleep(5)
c.must("queries", QUERY.format("a"))
a = Console(c, "ams-1", "a")
need(a.flows(), "no windows")
waiting += [{"k": 1}] * 10
need(eventually(lambda: a.windows[-1]["rows"] == [{"n": 10}]), "the table did not fill")
time.sleep(10)
status, reply = c.api("queries", QUERY.format("b" if CONTROL else "b WITH (allowed_lateness = '3 s')"))
if status == 409 and not CONTROL:
    fine(f"refused: {reply}")
need(status == 200, reply)
time.sleep(5)
waiting += [{"k": 1}] * 5
last = this_window() + 45
one, other = (c.windows("ams-1", name, last, last, 80)[last] for name in "ab")
say(one, other)
need(sum(map(len, counted([probe]).values())) == 15, "a row was late")
verdict(int(one["rows"] != other["rows"]), f"45 s after the last row, a has {one['rows']} and b has {other['rows']} in one window")
