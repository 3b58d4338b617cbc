#!/usr/bin/env python3
"""A sound site is suspended while a checkpointed table's input is all kept, and resumed once the oldest of it has expired.
--control: it is resumed at once."""
from resumed import *

SQL = """CREATE QUERY q AS WITH r AS (SELECT THIS_SECOND() AS ts, k, SUM(x) AS x FROM measurements GROUP BY k)
SELECT k FROM LATEST(TABLE r, DESCRIPTOR(ts), DESCRIPTOR(k)) ORDER BY k;"""


def scenario(c):
    def add(node, k): need(c.call(node, "/v1/streams/measurements/batches", {"source": "once", "rows": [{"k": k, "x": 1}]})[0] == 200, "a row was refused")
    keys = lambda: [row["k"] for row in c.seen["ams-1", "q"][-1]["rows"]]
    order(c, "queries", SQL); born = time.time()
    c.watch("ams-1", "q"); need(c.flowing(), "no windows")
    add("ams-1", 1); add("fra-1", 2)
    need(eventually(lambda: keys() == [1, 2], 10), "the table was not filled")
    time.sleep(born + 80 - time.time())
    order(c, "sites/fra/suspend")
    need(eventually(lambda: "left_out_sites" in c.seen["ams-1", "q"][-1], 20), "fra was not left out")
    if not CONTROL: time.sleep(born + 140 - time.time())
    order(c, "sites/fra/resume")
    need(eventually(lambda: not c.call("ams-1", "/v1/queries/q")[1]["left_out_sites"], 70), "fra did not rejoin"); time.sleep(10)
    say(c.seen["ams-1", "q"][-1])
    verdict(0, "the table has both keys") if keys() == [1, 2] else verdict(1, "the table has lost the key that fra sent 80 s before its suspension")


Cluster({"ams": 3, "fra": {"nodes": 1, "consoles": False}}, NUMBERS, places=PLACES, retention="180s").run(scenario)
