#!/usr/bin/env python3
"""A replacement turns a time into a number. Either it is refused, or the column can still be asked about. --control: the type stays."""
from rig import *

own_network()
TEXT = "CREATE OR REPLACE QUERY q WITH (retention = '30 d') AS SELECT source, {} AS seen FROM measurements;"


def send(c):
    need(c.call("ams-1", "/v1/streams/measurements/batches", {"source": "p", "rows": [{"target": "10.0.0.1"}]})[0] == 200, "not saved")
    time.sleep(3)


def scenario(c):
    send(c)
    status, reply = c.call("ams-1", "/v1/sql", TEXT.format("ts + INTERVAL '1' SECOND" if CONTROL else "EPOCH_MS(ts)"))
    if status == 409:
        verdict(0, "the replacement is refused")
    need(status == 200, str(reply))
    first = reply["queries"][0]["first_window"]
    time.sleep(max(0, first + 1 - time.time()))
    send(c)
    status, answer = c.call("ams-1", "/v1/select", f"SELECT seen FROM q WHERE window_time >= to_timestamp({first})")
    verdict(int(status != 200 or len(answer["rows"]) != 1), f"the new text's own windows give {status} {answer}")


Cluster({"ams": 3}, LANTERNET + TEXT.format("ts")).run(scenario)
