#!/usr/bin/env python3
"""One tenant has 24 MB of rows in one window. They must be cut, and another tenant must go on getting its own.
With --control the query has no tenant column, and the staff reads it."""
from rig.customers import *

option = "" if CONTROL else "WITH (tenant_column = 'customer')"
c = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, customer VARCHAR, note VARCHAR);", heap="1g").form()
c.must("queries", f"CREATE QUERY report {option} AS SELECT customer, note FROM s")
token = None if CONTROL else token_of(c, "aurora")
c.windows("ams-1", "report", this_window() + 1, this_window() + 2)
window = this_window() + 8
c.must("streams/s/batches", {"source": "a", "rows": [dict(ts=1000 * w, customer="aurora", note="small") for w in (window, window + 1)]})
for part in range(4):
    rows = [dict(ts=1000 * window, customer="borealis", note=os.urandom(500).hex()) for _ in range(6000)]
    need(not c.must("streams/s/batches", {"source": f"b{part}", "rows": rows})["late_windows"], "the rows were late")

own = 0
for kind, event in server_events(c.request("ams-1", f"/v1/queries/report/windows?from={window - 1}", token=token, timeout=30)):
    if kind == "end":
        bug(f"aurora got {own} of its 2 rows, and the query stopped: {c.must('queries/report')['stopped_because']}")
    if kind == "window":
        own += sum(row["customer"] == "aurora" for row in event["rows"])
        if event["window"] > window + 3:
            conclude(own != 2 and f"aurora got {own} of its 2 rows")
    need(this_window() < window + 60, "the windows did not come")
unclear("the events ended")
