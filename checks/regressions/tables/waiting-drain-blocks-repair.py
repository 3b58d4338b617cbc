#!/usr/bin/env python3
"""A query looks back 45 s on a checkpointed table whose input has expired. An operator drains the node of one of its two replicas, and
the other then crashes. Within 15 s (we allow 30) the dead node must serve no more. --control drains nothing."""
import sys, time
from rig import *

SQL = """CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, v BIGINT);
CREATE QUERY q AS
WITH counts AS (SELECT THIS_SECOND() AS ts, region, k, COUNT(*) AS n FROM m GROUP BY region, k),
     totals AS (SELECT THIS_SECOND() AS ts, k, SUM(n) AS n FROM LATEST(TABLE counts, DESCRIPTOR(ts), DESCRIPTOR(region, k)) GROUP BY k)
SELECT k, MAX(n) AS peak FROM HOP(TABLE totals, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '45' SECOND) GROUP BY k;"""
c = Cluster({"ams": dict(nodes=3, streams=["m"]), "fra": dict(nodes=3, streams=[])}, SQL, heap="256m", patience=5, retention="60s")


def replicas():
    return [replica for replica in c.must("network")["replicas"] if replica["stage"] == 1]


def test():
    first = this_window()
    Probe(c, c.at["ams"][:3], "ams-probe", lambda: [{"k": this_window() % 50, "v": 1}], "m")
    console = c.watch("ams-1", "q")
    c.await_expiry("ams", "m", first + 2)
    placer = c.must("status")["placer"]
    victim, twin = sorted((replica["node"] for replica in replicas() if replica["serving"]), key=lambda node: node == placer)
    if not CONTROL:
        c.must(f"nodes/{twin}/drain", "")
        need(eventually(lambda: any(not replica["serving"] for replica in replicas()), 60), "the move never began")
    say([(r["node"], r["serving"]) for r in replicas()], "killing", victim)
    c.kill(victim)
    began = time.time()
    eventually(lambda: time.sleep(1) or not any(r["node"] == victim and r["serving"] for r in replicas()), 150)
    took = time.time() - began
    say(f"replaced after {took:.0f} s", *c.logged("q stage 1"))
    if took > 30:
        return f"the table had one live replica that served for {took:.0f} s after the crash"


c.form()
conclude(test())
