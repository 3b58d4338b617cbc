#!/usr/bin/env python3
"""A query has three times the limit of alerts in one window, and as many others 50 s later. --control has 40% of the limit each time."""
from rig import *

LIMIT = 10_000
ROWS = LIMIT * 2 // 5 if CONTROL else 3 * LIMIT

url, firing = alertmanager()
c = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, link VARCHAR); CREATE QUERY trouble AS SELECT link FROM s;",
            jit=True, patience=10, alertmanager={"urls": [url], "queries": ["trouble"]}).form()
time.sleep(6)
for turn in range(2):
    need(c.post("ams-1", {"source": "p", "rows": [{"link": f"{turn}-{k}"} for k in range(ROWS)]})[0] == 200, "not saved")
    time.sleep(5 if turn else 50)
fire = need(len(firing()), "no alert fired")
skipped = sum(float(line.split()[-1]) for line in c.call("ams-1", "/metrics")[1].splitlines() if line.startswith("braid_alert_rows_skipped_total"))
verdict(int(fire > LIMIT or fire + skipped < 2 * ROWS), f"of {2 * ROWS} rows, {fire} fire at once, and a node's braid_alert_rows_skipped_total is {skipped:.0f}")
