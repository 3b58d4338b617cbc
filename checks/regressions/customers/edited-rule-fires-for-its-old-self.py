#!/usr/bin/env python3
"""A rule wants high latency in 8 of 10 seconds, and gets it in 5, so it never fires. It is changed to a threshold that nothing reaches,
in any one second. Neither text is ever met, so no alert may open. With --control only the threshold changes."""
from rig.customers import *

c = Cluster({"ams": 3}, RECIPE).form()
token = token_of(c, "aurora")
c.must("sql", "INSERT INTO holdings VALUES ('aurora', '10.0.0.0/16')")
write = lambda threshold, seconds: granted(c, token, "sql", "INSERT INTO rules (customer, name, kind, prefix, threshold, seconds) "
                                           f"VALUES ('aurora', 'edge', 'latency', '10.0.0.0/24', {threshold}, {seconds})")["from_window"]


def measure():
    window = this_window() + 2
    c.call("ams-1", "/v1/streams/measurements/batches",
           {"source": "probe", "rows": [dict(ts=1000 * window, target="10.0.0.1", rtt_us=150_000 if window % 2 else 20_000)]})


in_background(measure, 0.3)
first = write(100, 8)
need(not rows_in_events(c, token, "customer_alerts", first, first + 15), "the first text fired")
second = write(5000, 8 if CONTROL else 1)
alerts = rows_in_events(c, token, "customer_alerts", second, second + 12)
conclude(alerts and f"latency never passed 150 ms, yet the rule for over 5,000 ms fired: {alerts[0]}")
