#!/usr/bin/env python3
"""Two sites save ten rows each. Then one outgrows retention_size, and a question counts the rows of both. --control sets no size."""
from rig.asking import *

c = Cluster({"ams": 3, "lon": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT, t VARCHAR);",
            **({} if CONTROL else {"retention_size": "10MB"})).form()
first = this_window()
for site in c.at:
    save(c, site, [{"v": 1}] * 10)
time.sleep(3)
last = this_window()
is_cut = lambda: all(c.export(node, first, last)[0] == 410 for node in c.at["lon"])
time.sleep(10)
while this_window() < last + 70 and not is_cut():
    save(c, "lon", [{"v": 0, "t": noise(1000)} for _ in range(500)])
    time.sleep(0.4)
need(CONTROL or is_cut(), "lon's log was not shortened")
need(c.export("ams-1", first, last)[0] == 200, "ams lost its rows too")
status, rows = ask(c, "ams-1", "SELECT site, SUM(v) AS total FROM s GROUP BY site ORDER BY site", 10)
if status in (410, 503) and "lon" in rows and not CONTROL:
    fine(f"refused: {rows}")
need(status == 200, f"the question got {status} {rows}")
totals = {row["site"]: row["total"] for row in rows}
verdict(int(totals.get("ams", 0) != totals.get("lon", 0)), f"both sites saved 10 in the same seconds, and the answer is {totals}")
