#!/usr/bin/env python3
"""Under 0.5, two queries with different lateness read one LATEST of a long window's counts, whose first input has expired. No row is late.
After the upgrade they must agree, or `status` must say that they don't. RELEASE_0_5 names a built checkout of 0.5. --control allows no lateness."""
from rig import *

TEXT = """CREATE QUERY %s AS WITH totals AS (
  SELECT THIS_SECOND() AS ts, k, COUNT(*) AS n FROM HOP(TABLE s, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '2' HOUR) GROUP BY k)
SELECT k, n FROM LATEST(TABLE totals, DESCRIPTOR(ts), DESCRIPTOR(k));"""

c = Cluster({"a": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT);" + TEXT % "first_reader", retention="60s")
c.home = need(os.environ.get("RELEASE_0_5"), "RELEASE_0_5 must name a built checkout of 0.5")
c.form()
Probe(c, c.nodes, "p", lambda: [{"k": 1}], "s")
c.await_expiry("a", "s", this_window() + 10)
c.must("queries", TEXT % ("later_reader" + " WITH (allowed_lateness = '2 s')" * (not CONTROL)))
time.sleep(10)
c.kill(*c.nodes)
c.home = HOME
c.form()
if eventually(lambda: "later_reader was stopped" in str(c.problems()), 20):
    fine(f"one reader is stopped: {c.problems()}")
window = this_window() + 20
events = {name: c.windows("a-1", name, window, window)[window] for name in ("first_reader", "later_reader")}
say(events)
rows = {name: event["rows"] for name, event in events.items()}
need(rows["first_reader"], "the table is empty")
verdict(int(rows["first_reader"] != rows["later_reader"] and "later_reader" not in str(c.problems())), f"the readers show {rows}")
