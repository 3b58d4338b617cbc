#!/usr/bin/env python3
"""A checkpointed table in a region stage is split while another region holds the query up. When that region is back, consoles must
get every window. --control leaves the split out."""
import time
from rig import *

SQL = """CREATE STREAM t (ts TIMESTAMP NOT NULL, k BIGINT, v BIGINT);
CREATE QUERY q AS WITH sums AS (SELECT THIS_SECOND() AS ts, region, k, SUM(v) AS v FROM t GROUP BY region, k)
SELECT region, k, v FROM LATEST(TABLE sums, DESCRIPTOR(ts), DESCRIPTOR(region, k)) ORDER BY v DESC LIMIT 10;"""
c = Cluster({"ams": dict(nodes=4, streams=["t"]), "nyc": dict(nodes=3, region="america", streams=["t"], consoles=False)}, SQL, heap="256m", patience=5, retention="60s")


def places():
    return [(s["stage"], s["scope"], s["history_windows"], [(r["zone"], r["node"], r.get("slices")) for r in s["replicas"]])
            for s in c.must("queries/q/explain")["stages"] if s["scope"] != "site"]


def test():
    probes = {site: Probe(c, c.at[site][:3], site + "-probe", lambda: [{"k": random.randrange(300), "v": random.randrange(1000)}], "t") for site in c.at}
    console = c.watch("ams-1", "q")
    say(places())
    c.must("slices/q", {"stage": 1, "slices": 1}, "PUT")
    c.await_expiry("ams", "t", this_window() + 2)
    say("the table's first input has expired; nyc's probe holds its batches back")
    probes["nyc"].held = True
    time.sleep(5)
    if not CONTROL:
        say(c.must("slices/q", {"stage": 1, "slices": 2, "zone": "europe"}, "PUT"))
        need(eventually(lambda: c.logged("Starting q stage 1 in europe"), 15), "the split never began")
        eventually(lambda: c.logged("now runs on"), 20)
        say(places())
    time.sleep(10 if CONTROL else 5)
    stalled_at = console.last() + 1
    need(this_window() - stalled_at < 45, "the stall came too near the retention time")
    probes["nyc"].held = False
    say("nyc's probe is back; the console waits for", stalled_at)
    goal = this_window() + 5
    if not console.reaches(goal, 120):
        again = c.watch("ams-2", "q", console.last() + 1)
        time.sleep(3)
        say("asked again at another node:", again.end or again.status)
        return f"the console got no window from {console.last() + 1} on (stall at {stalled_at}, present {this_window()}): {console.end or console.status}"
    if not CONTROL:
        need(eventually(lambda: c.logged("now runs on"), 90), "the split never finished")
        if not console.reaches(this_window() + 5, 60):
            return f"the console stopped after the split: {console.end or console.status}"


c.form()
conclude(test())
