#!/usr/bin/env python3
"""One console node is cut off from its peers. A row is then saved and shown by the others. Asked about that second, the node must give
the row, or 503. --control: no cut."""
from rig import *

own_network()


def scenario(c):
    c.watch("ams-1", "q")
    need(c.flowing(), "windows did not flow")
    need(c.call("ams-3", "/v1/select", "SELECT count(*) FROM q")[0] == 200, "no history")
    if not CONTROL:
        c.cut(["ams-3"])
    time.sleep(4)
    need(c.call("ams-1", "/v1/streams/measurements/batches", {"source": "p", "rows": [{"target": "10.0.0.1"}]})[0] == 200, "not saved")
    shown = need(eventually(lambda: [w for w in list(c.seen["ams-1", "q"]) if w["rows"]], 30), "no console got the row")[0]["window"]
    time.sleep(15)
    status, answer = c.call("ams-3", "/v1/select", f"SELECT * FROM q WHERE window_time = to_timestamp({shown})")
    verdict(int(status == 200 and not answer["rows"]), f"15 s after consoles got the row, ams-3 answers {status} {answer}")


Cluster({"ams": 3}, LANTERNET + "CREATE QUERY q WITH (retention = '1 h') AS SELECT source, target FROM measurements;").run(scenario)
