#!/usr/bin/env python3
"""Every node is killed and started again just after it has saved a row for which a function calls System.exit. The mend must change
no window, skip none and end no node. In the control the nodes stay up."""
from rig import *

functions("Bad", "public class Bad { @UserFunction public static long risky(long x) { if (x < 0) System.exit(3); return x; } }")
c = Cluster({"ams": 3}, NUMBERS).form()
c.probe("ams")
c.must("queries", "CREATE FUNCTION risky AS 'Bad.risky'; CREATE QUERY q AS SELECT SUM(risky(x)) AS before_mend FROM measurements;")
console = c.watch("ams-1", "q")
need(eventually(lambda: len(console.windows) > 5), "no windows flow")
time.sleep(1.1 - time.time() % 1)
c.send(c.nodes, {"source": "hand", "rows": [{"k": 1, "x": -1}]}, stream="measurements", headers={"Idempotency-Key": "once"})
if not CONTROL:
    c.kill(*c.nodes)
    c.start(*c.nodes)
need(c.ready(*c.nodes) and eventually(lambda: c.must("queries/q")["state"] == "stopped"), "the query did not stop")
had = {event["window"]: event["rows"] for event in console.windows}
first = c.must("queries", "CREATE OR REPLACE QUERY q AS SELECT COUNT(*) AS after_mend FROM measurements;")["queries"][0]["first_window"]
c.windows("ams-2", "q", first, first + 3)
for node in c.nodes:
    again = c.windows_in_time(node, "q", min(had), first + 3, 8)
    if changed := [window for window in had if window in again and again[window]["rows"] != had[window]]:
        bug(f"windows {changed} have changed at {node}")
    if first + 3 not in again:
        bug(f"{node} breaks off after window {max(again)}: {c.call(node, f'/v1/queries/q/windows?from={max(again) + 1}', timeout=5)}")
conclude(c.exited() and f"the mend ended {c.exited()}")
