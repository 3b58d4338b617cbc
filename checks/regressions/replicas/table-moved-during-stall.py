#!/usr/bin/env python3
"""A checkpointed table in a region stage is split while another region holds the query up. When that region is back, consoles must
get every window. --control leaves the split out."""
import time
from rig import *

SQL = """CREATE STREAM t (ts TIMESTAMP NOT NULL, k BIGINT, v BIGINT);
CREATE QUERY q AS WITH sums AS (SELECT THIS_SECOND() AS ts, region, k, SUM(v) AS v FROM t GROUP BY region, k)
SELECT region, k, v FROM LATEST(TABLE sums, DESCRIPTOR(ts), DESCRIPTOR(region, k)) ORDER BY v DESC LIMIT 10;"""
c = Cluster({"ams": ("europe", 4, ["t"], True), "nyc": ("america", 3, ["t"], False)}, SQL, port=21050, retention="60s")


def places():
    return [(s["stage"], s["scope"], s["history_windows"], [(r["zone"], r["node"], r.get("slices")) for r in s["replicas"]])
            for s in c.must("queries/q/explain")["stages"] if s["scope"] != "site"]


def test():
    for site in c.at:
        c.probe(site, "t", lambda: [{"k": random.randrange(300), "v": random.randrange(1000)}])
    console = c.watch("ams-1", "q")
    say(places())
    c.must("slices/q", {"stage": 1, "slices": 1}, "PUT")
    c.await_expiry("ams", "t", window() + 2)
    say("the table's first input has expired; nyc's probe holds its batches back")
    c.muted.add(("nyc", "t"))
    time.sleep(5)
    if not CONTROL:
        say(c.must("slices/q", {"stage": 1, "slices": 2, "zone": "europe"}, "PUT"))
        need(eventually(lambda: c.logged("Starting q stage 1 in europe"), 15), "the split never began")
        eventually(lambda: c.logged("now runs on"), 20)
        say(places())
    time.sleep(10 if CONTROL else 5)
    stalled_at = console.next
    need(window() - stalled_at < 45, "the stall came too near the retention time")
    c.muted.clear()
    say("nyc's probe is back; the console waits for", stalled_at)
    goal = window() + 5
    if not console.reaches(goal, 120):
        again = c.watch("ams-2", "q", console.next)
        time.sleep(3)
        say("asked again at another node:", again.end or again.status)
        return f"the console got no window from {console.next} on (stall at {stalled_at}, present {window()}): {console.end or console.status}"
    if not CONTROL:
        need(eventually(lambda: c.logged("now runs on"), 90), "the split never finished")
        if not console.reaches(window() + 5, 60):
            return f"the console stopped after the split: {console.end or console.status}"


main(c, test)
