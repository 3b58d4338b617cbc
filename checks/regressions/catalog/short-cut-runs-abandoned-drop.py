#!/usr/bin/env python3
"""A client sends a DROP TABLE to a node that is cut off for 2 s, and hangs up. At another node it then drops the table and makes it again,
and inserts a row. The new table must last. --control sends the cut-off node nothing."""
from rig.asking import *

own_network()
TURNS = range(4)
CREATE = "CREATE TABLE t%d (k BIGINT PRIMARY KEY);"
c = Cluster({"ams": 3}, TOTALS + "".join(CREATE % turn for turn in TURNS)).form()
lost = []
for turn in TURNS:
    placer = need(eventually(c.placer), "no placer")
    node = next(node for node in c.nodes if node != placer)
    c.cut([node])
    threading.Timer(2, c.heal).start()
    need(CONTROL or c.call(node, "/v1/sql", f"DROP TABLE t{turn};", timeout=0.5)[0] == 0, "the DROP was answered")
    status, reply = c.api("sql", f"DROP TABLE t{turn};" + CREATE % turn, at=placer)
    need(status == 200, reply)
    inserted = c.api("sql", f"INSERT INTO t{turn} VALUES (1);", at=placer)[0]
    time.sleep(6)
    if (found := ask(c, placer, f"SELECT k FROM t{turn}", 20)) != (200, [{"k": 1}]):
        lost.append(f"the INSERT got {inserted}, and a question {found}")
conclude(lost and f"{len(lost)} of {len(TURNS)} new tables are gone: {lost}")
