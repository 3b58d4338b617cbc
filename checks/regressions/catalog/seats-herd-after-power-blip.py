#!/usr/bin/env python3
"""Three sites in three regions. One loses power for 14 s and comes back. When all has been sound for 20 s, ONE other site is lost.
Two sites of three are up, so the operator must be able to suspend the third. --control leaves the power cut out."""
import collections, sys, time
from rig import *

SQL = "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY q AS SELECT COUNT(*) AS n FROM m;"
c = Cluster({site: dict(nodes=3, region=region, streams=["m"]) for site, region in [("ams", "europe"), ("sin", "asia"), ("nyc", "america")]}, SQL, heap="256m", patience=5)


def seats():
    return collections.Counter(member[:3] for member in c.must("status")["members"])


def test():
    for site in c.at:
        Probe(c, c.at[site][:3], site + "-probe", lambda: [{"v": 5}], "m")
    time.sleep(10)
    placer = c.must("status")["placer"]
    first = next(site for site, _ in seats().most_common() if placer not in c.at[site])
    say("seats", dict(seats()))
    if not CONTROL:
        c.kill(*c.at[first])
        time.sleep(14)
        for node in c.at[first]:
            c.start(node)
        need(c.ready(*c.at[first]), "the site did not come back")
    need(eventually(lambda: all(q["state"] == "live" for q in c.must("status")["queries"]) and not c.must("status")["problems"], 30),
         "the cluster did not recover")
    time.sleep(20)
    say("seats", dict(seats()), "problems", c.must("status")["problems"])
    say(*c.logged("members become"))
    lost = next(site for site, _ in seats().most_common() if site != first)
    c.kill(*c.at[lost])
    time.sleep(10)
    status, reply = c.api(f"sites/{lost}/suspend?force=true", "", seconds=45)
    say("suspend", lost, status, reply)
    if not c.watch(c.at[first][0], "q").reaches(this_window() + 3, 20):
        return f"with only {lost} lost, its suspension gets {status} {reply}, and q gives no window"


c.form()
conclude(test())
