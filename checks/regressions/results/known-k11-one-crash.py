#!/usr/bin/env python3
"""Known bug K11. Three sites with consoles; each node is killed in turn, and started again.
Every probe hedges. The control kills nothing."""
from rig import *

QUERIES = ("region_health", "worst_prefixes", "anomalies")


def scenario(c):
    for site in c.at:
        c.probe(site)
    for node in c.nodes:
        for query in QUERIES:
            c.watch(node, query)
    time.sleep(16)
    need(c.flowing(), "windows did not flow at first")
    worst = 0
    for node in c.nodes[:2] if CONTROL else c.nodes:
        first = now() // 1000
        if not CONTROL:
            c.kill(node)
        time.sleep(9)
        need(c.flowing(), "windows did not flow after the crash")
        delays = {}
        for (at, query), windows in c.seen.items():
            for w in list(windows):
                if w["window"] >= first:
                    key = (at[:3], query, w["window"])
                    delays[key] = min(delays.get(key, 10**9), w["got"] - 1000 * (w["window"] + 1))
        slowest = max(delays, key=delays.get)
        say(node, "down: the slowest window took", delays[slowest], "ms", slowest)
        worst = max(worst, delays[slowest])
        if worst > 2500:
            verdict(1, f"the crash of {node} alone held a window for {worst} ms")
        if not CONTROL:
            c.start(node)
            need(c.ready(node), node + " did not come back")
            time.sleep(5)
    verdict(0, f"the slowest window took {worst} ms")


Cluster({"ams": 3, "nyc": 3, "tyo": 3}, LANTERNET, places=PLACES).run(scenario)
