#!/usr/bin/env python3
"""Nothing fails. Two clients each PUT a whole table at the same moment, at two nodes. A PUT deletes all other rows, so the table must
then be one of the two. With --control they take turns."""
from rig import *

c = Cluster({"ams": 3}, NUMBERS + "CREATE TABLE t (k BIGINT PRIMARY KEY, v VARCHAR);").form()
mixed = []
for turn in range(10):
    tables = [[{"k": key, "v": f"{name}{turn}"} for key in keys] for name, keys in (("a", (1, 2)), ("b", (2, 3)))]
    statuses = []
    put = lambda node, rows: statuses.append(c.call(node, "/v1/tables/t/rows", json.dumps(rows), method="PUT")[0])
    threads = []
    for node, rows in zip(c.nodes, tables):
        threads.append(spawn(put, node, rows))
        threads[-1].join(None if CONTROL else 0)
    for thread in threads:
        thread.join()
    table = sorted(c.must("tables/t/rows")["rows"], key=lambda row: row["k"])
    say(statuses, table)
    if statuses == [200, 200] and table not in tables:
        mixed.append(table)
    time.sleep(1.3)
conclude(mixed and f"{len(mixed)} of 10 pairs of acknowledged PUTs left a table that neither sent, such as {mixed[0]}")
