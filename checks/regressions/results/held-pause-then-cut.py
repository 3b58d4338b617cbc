#!/usr/bin/env python3
"""A site's nodes freeze for 30 s, and its link to the consoles' site is cut meanwhile. A third site reaches both.
In the control the cut comes 5 s after they have woken."""
from rig import *

SQL = """CREATE QUERY busiest AS SELECT target, COUNT(*) AS sent, SUM(rtt_us) AS total FROM measurements GROUP BY target ORDER BY total DESC LIMIT 2000;"""


def scenario(c):
    c.probe("ams", 300, make_row=lambda: {"target": ":".join(f"{random.randrange(1, 65536):x}" for _ in range(8)), "rtt_us": random.randrange(1000, 90000)})
    for node in c.at["tyo"]:
        for query in ("busiest", "region_health"):
            skim(c, node, query)
    time.sleep(8)
    need(c.flowing(), "windows did not flow at first")
    worst = 0
    for turn in range(3):
        delay = min(w["got"] % 1000 for w in c.seen["tyo-1", "busiest"][-4:])
        time.sleep(1 - time.time() % 1 + max(0, delay - 30 - 25 * turn) / 1000)
        for node in c.at["ams"]:
            c.pause(node)
        time.sleep(2)
        if not CONTROL:
            c.cut(c.at["ams"], c.at["tyo"])
        time.sleep(23)
        for node in c.at["ams"]:
            c.resume(node)
        woke = time.time()
        if CONTROL:
            time.sleep(5)
            c.cut(c.at["ams"], c.at["tyo"])
            time.sleep(3)
        c.flowing(60)
        took = time.time() - woke
        time.sleep(5)
        say("flowing %.1f s after the waking" % took, c.behind(), {k: max(x["got"] - 1000 * x["window"] - 1000 for x in w[-3:]) for k, w in c.seen.items()})
        if took > 15:
            verdict(1, "windows were stale for %.0f s after the waking, though a detour was open" % took)
        c.heal()
        time.sleep(4)
    verdict(0, "windows came soon after each waking")


own_network()
cluster = Cluster({"ams": {"nodes": 3, "consoles": False}, "nyc": {"nodes": 1, "consoles": False, "streams": []}, "tyo": {"nodes": 2, "streams": []}}, LANTERNET + SQL, places=PLACES)
cluster.wide_area()
cluster.run(scenario)
