#!/usr/bin/env python3
"""A probe declares 0. One batch comes 2 s late, after a heads-up, and must be on time. Then the probe dies with its node, and may cost only
its grace. --control: no batch is held back, and no node is killed."""
from rig import *

PATH, ZERO = "/v1/streams/measurements/", {"Braid-Failover-Ms": "0"}


def scenario(c):
    for _ in range(4):
        c.probe("ams")
    c.watch("ams-3", "region_health")
    need(c.flowing(), "windows did not flow at first")
    until, late = now() - 1, []
    for turn in range(60):
        begin, until = until, now()
        if turn == 40 and not CONTROL:
            for node in c.nodes:
                say(node, c.call(node, PATH + "pending", {"source": "plain", "until": until + 3000, "failover_ms": 3000}))
            time.sleep(2)
        status, reply = c.call("ams-1", PATH + "batches", {"source": "plain", "from": begin, "until": until, "rows": []}, headers=ZERO)
        need(status == 200, "a batch was refused")
        if turn in (40, 41):
            late += reply["late_windows"]
        time.sleep(0.25)
    if not CONTROL:
        c.kill("ams-1")
    time.sleep(12)
    windows = [w for w in c.seen["ams-3", "region_health"] if w["window"] >= until // 1000]
    worst = max(w["got"] - 1000 * (w["window"] + 1) for w in need(windows, "no window came"))
    verdict(int(bool(late) or worst > 2000), f"{len(late)} windows were late after the heads-up; the death held one for {worst} ms")


Cluster({"ams": 3}, LANTERNET).run(scenario)
