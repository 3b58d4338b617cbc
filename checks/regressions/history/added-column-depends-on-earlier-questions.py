#!/usr/bin/env python3
"""Rows carry a field that the stream lacks. Somebody counts them, and then the field becomes a column, which must have the earlier values.
--control: nobody asks before the column is added."""
from rig.asking import *

c = Cluster({"ams": 3}, TOTALS).form()
first = this_window()
save(c, "ams", [{"v": 1, "t": "a", "hops": 7}] * 10)
last = this_window() + 1
time.sleep(3)
if not CONTROL:
    answer(c, "ams-3", "SELECT count(*) FROM s")
need(c.command("query", "create", "-", "--streams", text="ALTER STREAM s ADD COLUMN hops BIGINT;").returncode == 0, "not added")
need(c.command("query", "create", "-", "--from", str(first), text="CREATE QUERY h AS SELECT hops FROM s;").returncode == 0, "not created")
shown = sum(row["hops"] or 0 for event in c.windows("ams-3", "h", first, last).values() for row in event["rows"])
QUESTION = "SELECT count(*) AS n, sum(hops)::BIGINT AS hops FROM s"
one = answer(c, "ams-3", QUESTION)
c.kill("ams-1")
other = answer(c, "ams-3", QUESTION)
verdict(int(not one == other == [{"n": 10, "hops": shown}]), f"a query over those seconds sums {shown}; SQL gives {one}, and {other} once ams-1 is stopped")
