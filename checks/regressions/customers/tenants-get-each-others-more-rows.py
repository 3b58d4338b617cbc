#!/usr/bin/env python3
"""One tenant has 10,500 rows in a window, and another has 3. Both listen at two nodes, as does an analyst. Each must get its own `more_rows`.
With --control each listens at a node of its own."""
from rig.customers import *

c = Cluster({"ams": 3}, """CREATE STREAM s (ts TIMESTAMP NOT NULL, customer VARCHAR, k BIGINT);
CREATE QUERY report WITH (tenant_column = 'customer') AS SELECT customer, k FROM s;""").form()
tokens = {"large": token_of(c, "large"), "small": token_of(c, "small"), "staff": None}
RIGHT = {"large": (10_000, 500), "small": (3, 0), "staff": (10_003, 500)}
ALONE = [("ams-1", "large"), ("ams-2", "small"), ("ams-3", "staff")]
TOGETHER = [("ams-1", "large"), ("ams-1", "small"), ("ams-2", "small"), ("ams-2", "large"), ("ams-2", "staff")]
listeners, got = ALONE if CONTROL else TOGETHER, {}


def listen(listener, reply):
    for kind, event in server_events(reply):
        if kind == "window" and event["rows"]:
            got[listener] = (len(event["rows"]), event.get("more_rows", 0))


for node, who in listeners:
    spawn(listen, (node, who), c.request(node, "/v1/queries/report/windows", token=tokens[who], timeout=60))
    time.sleep(1)
ts = now() + 5000
c.must("streams/s/batches", {"source": "probe", "rows": [dict(ts=ts, customer=who, k=k) for who, count in (("large", 10_500), ("small", 3)) for k in range(count)]})
need(eventually(lambda: len(got) == len(listeners), 40), "the window did not come")
conclude([f"{who} at {node} got (rows, more_rows) = {counts} for {RIGHT[who]}" for (node, who), counts in sorted(got.items()) if counts != RIGHT[who]])
