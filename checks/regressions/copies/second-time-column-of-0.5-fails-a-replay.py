#!/usr/bin/env python3
"""0.5 keeps raw rows of a stream with a second TIMESTAMP NOT NULL column, until they have left the log. After the upgrade, a query that starts
in that past must get them. RELEASE_0_5 names a built checkout of 0.5. The control stays on 0.5."""
from rig.asking import *

c = Cluster({"ams": 3}, """CREATE STREAM s (ts TIMESTAMP NOT NULL, sent TIMESTAMP NOT NULL, v BIGINT) WITH (retention = '1 d');
CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;""", retention="60s")
c.home = need(os.environ.get("RELEASE_0_5"), "RELEASE_0_5 must name a built checkout of 0.5")
c.form()
time.sleep(3)
window = this_window() + 3
save(c, "ams", [{"ts": 1000 * window, "sent": 1000 * window - v, "v": v} for v in range(100)])
Probe(c, c.nodes, "p", lambda: [], "s")
c.await_expiry("ams", "s", window)
c.stop()
c.home = c.home if CONTROL else HOME
c.form()
c.must(f"queries?from={window}", "CREATE QUERY past AS SELECT COUNT(*) AS n, MIN(sent) AS sent, SUM(v) AS total FROM s;")
event = c.windows_in_time("ams-1", "past", window, window, 45).get(window)
if not event:
    bug(f"the window does not come: {c.exited()} {c.problems()}")
conclude(event["rows"] != [{"n": 100, "sent": 1000 * window - 99, "total": 4950}] and f"the query gives {event}")
