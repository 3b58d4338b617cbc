#!/usr/bin/env python3
"""A batch has a field that is no column yet, and whose value won't fit the column. After ADD COLUMN it is sent again with its rows in
another order, and as its export's line. Both must get its receipt. --control: the value fits."""
from rig import *

own_network()
PATH = "/v1/streams/measurements/batches"


def scenario(c):
    until = now()
    rows = [{"ts": until - 1, "target": "10.0.0.1", "rtt_us": 5, "hops": 7 if CONTROL else "many"}, {"ts": until - 2, "target": "10.0.0.2"}]
    batch = {"source": "p", "from": until - 10, "until": until, "last": True, "rows": rows}
    need(c.call("ams-1", PATH, batch)[1]["saved"] == 2, "not saved")
    need(c.call("ams-1", "/v1/sql", "ALTER STREAM measurements ADD COLUMN hops BIGINT")[0] == 200, "no column")
    time.sleep(2)
    line = c.call("ams-1", f"{PATH}?from={until // 1000 - 1}&to={until // 1000}")[1]
    answers = [c.call("ams-2", PATH, body) for body in (batch, {**batch, "rows": rows[::-1]}, line)]
    verdict(int(any(status != 200 or reply["saved"] != 2 for status, reply in answers)), f"as it was, reordered, exported: {answers}")


Cluster({"ams": 3}, LANTERNET).run(scenario)
