#!/usr/bin/env python3
"""A query reads a LATEST of a long window's counts, and a later one with an allowed lateness reads the same. No row is late, so both must show one table.
The log has expired, and raw history has the rows. Over a stream that has none, the later reader must be refused.
--control allows no lateness."""
from rig import *

TEXT = """CREATE QUERY %s AS WITH totals AS (
  SELECT THIS_SECOND() AS ts, k, COUNT(*) AS n FROM HOP(TABLE %s, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '2' HOUR) GROUP BY k)
SELECT k, n FROM LATEST(TABLE totals, DESCRIPTOR(ts), DESCRIPTOR(k));"""

c = Cluster({"a": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT) WITH (retention = '1 d'); CREATE STREAM brief (ts TIMESTAMP NOT NULL, k BIGINT);"
            + TEXT % ("first_reader", "s") + TEXT % ("brief_reader", "brief")).form()
c.must("retention", {"retention_s": 60}, "PUT")
for stream in c.streams:
    Probe(c, c.nodes, "p", lambda: [{"k": 1}], stream)
c.await_expiry("a", "brief", this_window() + 10)
c.must("retention", {"retention_s": 600}, "PUT")
time.sleep(10)
later = "later_reader" + " WITH (allowed_lateness = '2 s')" * (not CONTROL)
if not CONTROL:
    status, reply = c.api("queries", TEXT % (later, "brief"))
    if status != 409 or "no longer kept" not in str(reply) or len(c.must("queries")["queries"]) != 2:
        bug(f"a reader whose input has gone got {status} {reply}")
status, reply = c.api("queries", TEXT % (later, "s"))
if status != 200:
    bug(f"a reader whose input is in raw history got {status} {reply}")
window = this_window() + 40
events = {name: c.windows("a-1", name, window, window)[window] for name in ("first_reader", "later_reader")}
say(events, c.problems())
rows = {name: event["rows"] for name, event in events.items()}
need(rows["first_reader"], "the table is empty")
verdict(int(rows["first_reader"] != rows["later_reader"]), f"the readers show {rows}")
