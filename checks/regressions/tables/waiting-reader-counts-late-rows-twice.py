#!/usr/bin/env python3
"""Two queries, one of which allows 1 s of lateness, read a LATEST of one view's counts, by different keys. A later query reads both tables, and
allows more lateness than input is kept. Every key gets one row, which is late, so every count must be 1. --control: neither of the two allows lateness."""
from rig import *

BY = "SELECT '%s' AS kept_by, k, n FROM LATEST(TABLE counts, DESCRIPTOR(ts), DESCRIPTOR(%s))"
BY_K, BY_J = BY % ("k", "k"), BY % ("j", "j")
c = Cluster({"a": 3}, f"""CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, j BIGINT NOT NULL);
CREATE VIEW counts AS SELECT MAX(ts) AS ts, k, j, COUNT(*) AS n FROM s GROUP BY k, j;
CREATE QUERY by_k AS {BY_K};
CREATE QUERY by_j WITH (allowed_lateness = '{0 if CONTROL else 1} s') AS {BY_J};""", retention="60s").form()
for source in "pqr":
    Probe(c, c.nodes, source, list, "s")
began, keys = this_window(), []


def send_a_late_row():
    key, ts = len(keys), now() - 6000
    status, receipt = c.send(c.nodes, {"source": f"late-{key}", "from": ts, "until": ts + 1, "last": True, "rows": [{"ts": ts, "k": key, "j": key}]})
    need(status == 200, receipt)
    keys.append(key)


time.sleep(8)
in_background(send_a_late_row, 0.5)
c.await_expiry("a", "s", began + 30)
made = c.must("queries", f"CREATE QUERY report WITH (allowed_lateness = '60 s') AS {BY_K} UNION ALL {BY_J};")
window = made["queries"][0]["first_window"] + 2
wrong = {}
for query in ("by_k", "by_j", "report"):
    rows = need(c.windows("a-1", query, window, window, 120)[window]["rows"], "a table is empty")
    if others := [row for row in rows if row["n"] != 1]:
        wrong[query] = f"{len(others)} of {len(rows)} counts are not 1, such as {others[0]}"
conclude(wrong)
