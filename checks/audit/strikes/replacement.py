#!/usr/bin/env python3
"""A trio member stays dead until the spare node gets its seat. It then returns on its old disk, and two others lose theirs."""
import time

from clients import Clients, grouped
from cluster import Cluster, check, eventually, now

SQL = """CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT);
CREATE QUERY totals AS SELECT source, COUNT(*) AS n, SUM(v) AS total FROM m GROUP BY source;"""


def whole():
    return c.ready(*c.at["ams"][:3]) and eventually(lambda: all(c.warnings(n) is not None and "ingest-history-incomplete" not in c.warnings(n) for n in c.at["ams"][:3]))


with Cluster({"ams": ("europe", 4, ["m"])}, SQL) as c:
    clients = Clients(c)
    clients.watch("ams-2", "totals", clients.first)
    for index in range(3):
        clients.run(clients.probe, "ams", "m", index, lambda dice: [{"v": dice.randrange(10**9)}])
    time.sleep(10)
    c.kill("ams-1")
    died = time.time()
    seated = eventually(lambda: time.sleep(3) or c.call("ams-4", f"/v1/streams/m/batches?from={now() // 1000 - 9}&to={now() // 1000 - 8}")[0] == 200, 800)
    check("the spare node gets the dead member's seat", seated, f"{time.time() - died:.0f} s")
    c.at["ams"] = ["ams-4", "ams-2", "ams-3", "ams-1"]
    check("it copies the history", whole())
    c.restart("ams-1")
    for node in ("ams-2", "ams-3"):
        c.restart(node, "empty")
        clients.flowing("after " + node + " lost its disk")
        check("its history returns", whole())
    clients.stop()
    clients.judge_order()
    rows = clients.rows("m")
    clients.judge("totals", lambda w: [[*k, len(g), sum(r["v"] for r in g)] for k, g in grouped(rows[w["window"]], "source")])
    clients.judge_export("ams", "m")
