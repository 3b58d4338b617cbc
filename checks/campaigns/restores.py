#!/usr/bin/env python3
"""restores.py [SEED]: 200 tables are backed up over links of 150 ms, and every disk is lost. The restore or a node is killed at drawn moments,
and the command is run again until it exits with 0. A new backup must then have the same rows."""
from rig import *

own_network()
draw = random.Random(int((sys.argv[1:] or [1])[0]))
c = Cluster({"ams": 3, "nyc": dict(nodes=1, streams=[]), "bom": dict(nodes=1, streams=[])}, TOTALS, places=PLACES).form()
c.must("sql", "".join(f"CREATE TABLE t{n} (k BIGINT PRIMARY KEY, v VARCHAR);" for n in range(200)))
sent = {f"t{n}": {k: str(draw.random()) for k in range(draw.randrange(1, 30))} for n in range(200)}
for name, rows in sent.items():
    c.must(f"tables/{name}/rows", json.dumps([{"k": k, "v": v} for k, v in rows.items()]))
c.wide_area(150)
at_end.append(c.delay.kill)
time.sleep(15)


def backup():
    made = c.braid("catalog", "backup", timeout=900)
    if made.returncode != 0 or {table["table"]: {row["k"]: row["v"] for row in table["rows"]} for table in json.loads(made.stdout)["tables"]} != sent:
        bug(f"the backup exits {made.returncode}, or has other rows than were sent: {made.stderr}")
    return made.stdout


open("backup.json", "w").write(backup())
c.stop()
c.wipe(*c.nodes)
c.form()
for seconds in sorted(draw.uniform(1, 60) for _ in range(4)):
    restore = tool("restore.log", "catalog", "restore", "backup.json")
    time.sleep(seconds)
    if victim := draw.choice([None, None, *c.nodes]):
        c.kill(victim)
        c.form(victim)
    restore.kill()
    say(f"killed {victim or 'the command'} after {seconds:.0f} s")
if not any(c.command("catalog", "restore", "backup.json", timeout=1200).returncode == 0 for _ in range(3)):
    bug("no restore exits with 0")
backup()
fine("all 200 tables have their rows")
