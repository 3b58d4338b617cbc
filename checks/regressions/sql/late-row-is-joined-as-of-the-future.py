#!/usr/bin/env python3
"""A LATEST keeps each key's newest ping with the route that held at its time. A ping from before a withdrawal comes late, and must not be
paired with that withdrawal. --control: the ping is on time."""
from rig import *

SQL = """CREATE STREAM pings (ts TIMESTAMP NOT NULL, k BIGINT);
CREATE STREAM routes (ts TIMESTAMP NOT NULL, k BIGINT, kind VARCHAR);
CREATE QUERY q AS WITH routed AS (SELECT p.ts, p.k, r.ts AS changed, r.kind FROM pings p ASOF LEFT JOIN routes r ON p.k = r.k AND p.ts >= r.ts)
SELECT ts - changed AS route_age_ms, kind FROM LATEST(TABLE routed, DESCRIPTOR(ts), DESCRIPTOR(k));"""


def scenario(c):
    def send(stream, second, **more):
        return c.send(c.nodes, {"source": "p", "rows": [{"ts": second * 1000, "k": 1, **more}]}, stream=stream)[1]["late_windows"]

    first = this_window() + 3
    need(send("routes", first, kind="announce") == send("routes", first + 3, kind="withdraw") == [], "a route was late")
    if not CONTROL:
        c.windows("a-1", "q", first + 5, first + 5)
    need(bool(send("pings", first + 1)) != CONTROL, "the ping came at the wrong time")
    last = max(first + 5, this_window() + 3)
    rows = c.windows("a-1", "q", last, last)[last]["rows"]
    verdict(int(any(row["kind"] == "withdraw" for row in rows)), f"the table has {rows}")


Cluster({"a": 3}, SQL).run(scenario)
