#!/usr/bin/env python3
"""A probe sends five pings to each of five prefixes every 5 s, each prefix in another second, as `fping -Q 5` gives them. Each prefix has a rule for 50% slower.
After a minute at 20 ms, all take 200 ms. All five rules must fire. With --control the same pings are spread over all seconds."""
from rig.customers import *

CALM, SLOW, PERIOD = 60, 10, 5
c = Cluster({"ams": 3}, RECIPE, heap="512m").form()
c.must("sql", "INSERT INTO holdings VALUES ('aurora', '10.0.0.0/16')")
c.must("sql", "INSERT INTO rules (customer, name, kind, prefix, threshold) VALUES "
       + ", ".join(f"('aurora', '{n}', 'slower', '10.0.{n}.0/24', 50)" for n in range(PERIOD)))
start = this_window() + 5
for window in range(start, start + CALM + SLOW):
    time.sleep(max(0, window - 4 - time.time()))
    rows = [dict(ts=1000 * window + n, target=f"10.0.{n if CONTROL else window % PERIOD}.1", rtt_us=20_000 if window < start + CALM else 200_000)
            for n in range(PERIOD)]
    need(not c.must("streams/measurements/batches", {"source": "probe", "rows": rows})["late_windows"], "a batch was late")
fired = {row["prefix"] for event in c.windows("ams-1", "customer_alerts", start, window + 2).values() for row in event["rows"]}
verdict(int(len(fired) < PERIOD), f"all {PERIOD} prefixes became ten times as slow, and these alerted: {sorted(fired)}")
