#!/usr/bin/env python3
"""0.4 acknowledges 10 rows on time, and 90 that are six seconds late. After the upgrade, a query with an allowed lateness of a minute
computes their window, and must count all 100 or be refused. --control saves them under this release."""
from rig import *

c = Cluster({"ams": 3}, "CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT);\nCREATE QUERY q AS SELECT COUNT(*) AS n FROM m;")
if not CONTROL:
    c.home = need(os.environ.get("RELEASE_0_4"), "RELEASE_0_4 is not set")
    c.token = c.braid("token", "--role", "admin").stdout.strip()
c.form()
time.sleep(3)
first = this_window()
need(c.send(c.nodes, {"source": "live", "rows": [{"k": k} for k in range(10)]}, stream="m")[0] == 200, "no receipt")
time.sleep(6)
status, receipt = c.send(c.nodes, {"source": "backlog", "from": first * 1000, "until": first * 1000 + 1000, "last": True,
                                   "rows": [{"ts": first * 1000 + k, "k": k} for k in range(90)]}, stream="m")
need(status == 200 and receipt["late_windows"] == [first], "the backlog was not late")
time.sleep(4)
c.stop()
c.home = HOME
c.form()
status, page = c.api(f"queries?from={first}", "CREATE QUERY patient WITH (allowed_lateness = '1 min') AS SELECT COUNT(*) AS n FROM m;")
if status == 422 and not CONTROL and "did not note when late ones came" in str(page):
    verdict(0, "it is refused")
need(status == 200, page)
events = c.windows("ams-1", "patient", first, first + 5, 120).values()
total = sum(row["n"] for event in events for row in event["rows"])
conclude(total != 100 and not any(event.get("partial") for event in events) and f"the query counts {total} of 100 acknowledged rows, and no window says partial")
