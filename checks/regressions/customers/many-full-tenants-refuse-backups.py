#!/usr/bin/env python3
"""110 tenants fill their quotas. Each must still read its rows, and the table must be backed up and restored whole. --control: five tenants."""
from rig.customers import *

TENANTS = 5 if CONTROL else 110
c = Cluster({"ams": 3}, NUMBERS + "CREATE TABLE notes (c VARCHAR, name VARCHAR, PRIMARY KEY (c, name)) WITH (tenant_column = 'c');", heap="256m", jit=True).form()
rows = [{"c": f"t{tenant}", "name": os.urandom(90).hex()} for tenant in range(TENANTS) for _ in range(2000)]
for at in range(0, len(rows), 10_000):
    c.must("tables/notes/rows", json.dumps(rows[at:at + 10_000]))
    time.sleep(1)
time.sleep(15)
names = lambda some: sorted(row["name"] for row in some)


def backup():
    done = c.braid("catalog", "backup")
    if done.returncode or names(json.loads(done.stdout)["tables"][0]["rows"]) != names(rows):
        bug(f"the backup exits with {done.returncode}, and lacks rows: {done.stderr}")
    return done.stdout


for tenant in ("t0", "t4", f"t{TENANTS - 1}"):
    status, reply = ask(c, token_of(c, tenant), "tables/notes/rows")
    if status != 200 or names(reply["rows"]) != names(row for row in rows if row["c"] == tenant):
        bug(f"{tenant} got {status} {str(reply)[:200]}")
say("the tenants have their rows")
open("backup.json", "w").write(backup())
say("backed up")
c.must("sql", "DROP TABLE notes")
if c.command("catalog", "restore", "backup.json").returncode:
    bug("the restore failed")
backup()
conclude(c.exited())
