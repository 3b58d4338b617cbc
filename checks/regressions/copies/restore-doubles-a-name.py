#!/usr/bin/env python3
"""A table is dropped after a backup, and a query with a retention takes its name. The backup is then restored, to get another query back.
The name must keep its meaning. --control: the query has a name of its own."""
from rig.asking import *

name = "busiest" if CONTROL else "limits"
c = Cluster({"ams": 3}, TOTALS).form()
c.must("sql", "CREATE TABLE limits (n BIGINT PRIMARY KEY); INSERT INTO limits VALUES (777)")
open("backup.json", "w").write(c.braid("catalog", "backup").stdout)
c.must("sql", "DROP TABLE limits")
c.must("sql", f"CREATE QUERY {name} WITH (retention = '30 d') AS SELECT COUNT(*) + 5 AS n FROM s")
c.must("queries/q", method="DELETE")
time.sleep(5)
question, right = f"SELECT max(n) AS n FROM {name}", (200, [{"n": 5}])
need(ask(c, "ams-1", question, 30) == right, "the query has no history")
restored = c.command("catalog", "restore", "backup.json")
time.sleep(3)
found = ask(c, "ams-1", question, 30)
conclude(found != right and f"the restore exits {restored.returncode}, and a question about the running query now gets {found}")
