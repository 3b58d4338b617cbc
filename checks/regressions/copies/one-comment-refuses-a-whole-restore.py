#!/usr/bin/env python3
"""0.5 makes a table whose text has a path like /data/*.csv in a comment. The cluster is upgraded, backed up, and loses every disk. The backup must
bring back the other table, the query and the revocation. --control: the comment has no star. RELEASE_0_5 names a built checkout."""
from rig.asking import *

own_network()
c = Cluster({"ams": 3}, TOTALS)
c.home = need(os.environ.get("RELEASE_0_5"), "RELEASE_0_5 is not set")
c.form()
c.must("sql", f"""CREATE TABLE customers (k BIGINT PRIMARY KEY, /* from /data/{'all' if CONTROL else '*'}.csv */ name VARCHAR /* as billed */);
CREATE TABLE rules (k BIGINT PRIMARY KEY); CREATE QUERY most AS SELECT MAX(v) AS v FROM s;""")
c.must("sql", "INSERT INTO rules VALUES (1);")
c.must("revocations", {"token": "leaked"})
c.stop()
c.home = HOME
c.form()
backup = eventually(lambda: (done := c.braid("catalog", "backup")).returncode == 0 and done.stdout, 60, 1)
open("backup.json", "w").write(need(backup, "there is no backup"))
c.stop()
c.wipe(*c.nodes)
c.form()
c.command("catalog", "restore", "backup.json")
found = {"the other table": c.api("tables/rules/rows")[0] == 200, "the query": c.api("queries/most")[0] == 200, "the revocation": "leaked" in str(c.must("revocations"))}
lacking = [what for what, is_back in found.items() if not is_back]
conclude(lacking and "the backup exited with 0, and its restore lacks " + ", ".join(lacking))
