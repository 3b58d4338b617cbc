#!/usr/bin/env python3
"""Known bug K7 (b). A probe that declares no failover time falls silent as its node is killed.
In the control the probe falls silent, and no node is killed."""
from rig import *


def scenario(c):
    for _ in range(4):
        c.probe("ams")
    c.watch("ams-3", "region_health")
    until, end = now() - 1, time.time() + 18
    while time.time() < end:
        begin, until = until, now()
        c.call("ams-1", "/v1/streams/measurements/batches", {"source": "plain", "from": begin, "until": until, "rows": []})
        time.sleep(0.25)
    need(c.flowing(), "windows did not flow at first")
    if not CONTROL:
        c.kill("ams-1")
    time.sleep(20)
    delays = [w["got"] - 1000 * (w["window"] + 1) for w in c.seen["ams-3", "region_health"] if w["window"] >= until // 1000]
    late = [delay for delay in need(delays, "no window came") if delay > 2000]
    verdict(int(max(delays) > 4000), f"{len(late)} of {len(delays)} windows missed the deadline; the worst took {max(delays)} ms")


Cluster({"ams": 3}, LANTERNET).run(scenario)
