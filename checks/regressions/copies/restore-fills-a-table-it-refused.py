#!/usr/bin/env python3
"""A backup has a table for the staff alone. The cluster now has an empty one of that name that tenants read. If the restore says that
it didn't restore the table, no tenant may get its rows. With --control the new table also has another column."""
from rig.customers import *

c = Cluster({"ams": 3}, LANTERNET).form()
token = token_of(c, "aurora")
c.must("sql", "CREATE TABLE notes (customer VARCHAR PRIMARY KEY, note VARCHAR); INSERT INTO notes VALUES ('aurora', 'for the staff: pays late')")
open("backup.json", "w").write(need(c.braid("catalog", "backup").stdout, "no backup"))
c.must("sql", "DROP TABLE notes")
c.must("sql", f"CREATE TABLE notes (customer VARCHAR PRIMARY KEY, note VARCHAR{', author VARCHAR' * CONTROL}) WITH (tenant_column = 'customer')")
done = c.command("catalog", "restore", "backup.json")
rows = granted(c, token, "tables/notes/rows")["rows"]
conclude(rows and f"the tenant reads {rows}, though the restore said {(done.stdout + done.stderr).strip()!r}")
