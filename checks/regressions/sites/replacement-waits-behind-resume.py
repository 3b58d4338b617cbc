#!/usr/bin/env python3
"""A query that looks back a minute is replaced a few seconds after a site is resumed. --control: the site is not resumed."""
from resumed import *

hop = lambda v: f"CREATE OR REPLACE QUERY q AS SELECT {v} AS v, COUNT(*) AS n FROM HOP(TABLE measurements, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '60' SECOND);"


def scenario(c):
    c.watch("ams-1", "q"); need(c.flowing(), "no windows")
    for node in c.at["fra"]: c.pause(node)
    time.sleep(8); order(c, "sites/fra/suspend")
    for node in c.at["fra"]: c.resume(node)
    time.sleep(5)
    if not CONTROL: order(c, "sites/fra/resume")
    time.sleep(5); asked = time.time(); order(c, "queries", hop(1))
    need(eventually(lambda: c.seen["ams-1", "q"][-1]["rows"][0]["v"] == 1, 90), "the new text never came")
    took = time.time() - asked
    verdict(int(took > 15), f"the new text's first window came after {took:.0f} s")


Cluster({"ams": 3, "lon": {"nodes": 1, "consoles": False}, "fra": {"nodes": 3, "consoles": False}}, NUMBERS + hop(0), places=PLACES).run(scenario)
