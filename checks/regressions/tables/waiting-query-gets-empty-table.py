#!/usr/bin/env python3
"""A routing table is filled. Long after, a second query with the same LATEST is created with an allowed_lateness. It must see the
table, or be refused. --control: it has no lateness."""
from rig import *

own_network()
SELECT = "SELECT prefix FROM LATEST(TABLE changes, DESCRIPTOR(ts), DESCRIPTOR(prefix))"


def scenario(c):
    c.watch("ams-1", "live")
    time.sleep(2)
    route = {"source": "feed", "rows": [{"prefix": "10.0.0.0/8", "kind": "announce"}]}
    need(c.call("ams-1", "/v1/streams/route_changes/batches", route)[0] == 200, "not saved")
    time.sleep(12)
    status, reply = c.call("ams-1", "/v1/sql", "CREATE QUERY report " + "WITH (allowed_lateness = '3 s') " * (not CONTROL) + "AS " + SELECT)
    if status == 409:
        verdict(0, "the query is refused")
    need(status == 200, str(reply))
    c.watch("ams-1", "report")
    time.sleep(10)
    report = need(c.seen["ams-1", "report"], "no windows")[-1]
    live = need([w for w in c.seen["ams-1", "live"] if w["window"] == report["window"] and w["rows"]], "the first query lacks the route")[0]
    verdict(int(live["rows"] != report["rows"]), f"one window of two queries with the same LATEST: {live} and {report}")


Cluster({"ams": 3}, LANTERNET + f"CREATE VIEW changes AS SELECT ts, prefix, kind FROM route_changes; CREATE QUERY live AS {SELECT};").run(scenario)
