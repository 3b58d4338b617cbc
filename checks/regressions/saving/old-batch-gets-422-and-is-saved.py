#!/usr/bin/env python3
"""The cluster keeps batches for a minute, and its stream keeps raw rows. Nothing fails. Batches from just beyond the retention go to each
member in turn. One that a member refuses for good, with 422, must not be saved by the next. --control: the batches are 20 s old."""
from rig import *

own_network()


def scenario(c):
    for _ in range(3):
        c.probe("ams", 1, "s", lambda: {"v": 1})
    began, found = this_window(), []
    time.sleep(62)
    while this_window() < began + 110 and len(found) < 10:
        replies = {node: c.export(node, began - 30, began) for node in c.nodes}
        oldest = {node: reply["oldest_window"] for node, (status, reply) in replies.items() if status == 410}
        if len(oldest) == 3:
            window, order = this_window() - 20 if CONTROL else max(oldest.values()) - 1, sorted(oldest, key=oldest.get, reverse=True)
            batch = {"source": f"b{now()}", "from": window * 1000, "until": window * 1000 + 250, "last": True, "rows": [{"ts": window * 1000, "v": 1}]}
            statuses = [c.post(node, batch)[0] for node in order]
            if statuses[0] == 422 and 200 in statuses:
                found.append(dict(zip(order, statuses)))
                say(statuses, "with so many seconds kept:", {node: this_window() - oldest[node] for node in order})
        time.sleep(0.13)
    conclude(found and f"{len(found)} batches got 422 and then a receipt, such as {found[0]}")


c = Cluster({"ams": 3}, TOTALS.replace("VARCHAR)", "VARCHAR) WITH (retention = '1 d')"), retention="60s")
c.run(scenario)
