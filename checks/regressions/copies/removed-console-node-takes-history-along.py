#!/usr/bin/env python3
"""A console node is exchanged for a new one: add, drain, `ok-to-stop`, remove, all without --force. A query's kept results must survive.
--control: the operator also waits, unasked, until the new node has copied the history."""
from rig.asking import *

own_network()
SQL = """CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT, pad VARCHAR);
CREATE QUERY q WITH (retention = '30 d') AS SELECT v, pad FROM s;"""
c = Cluster({"ams": dict(nodes=3, consoles=False), "hq": dict(nodes=1, streams=[])}, SQL, retention="1m").form()
for n in range(24):
    save(c, "ams", [{"v": n, "pad": noise(4000)} for _ in range(200)])
    time.sleep(0.4)
last, COUNT, ALL = this_window() + 1, "SELECT count(*) AS n FROM q", (200, [{"n": 4800}])
need(ask(c, "hq-1", COUNT, 30) == ALL, "the results were never there")
need(eventually(lambda: c.request("hq-1", f"/v1/queries/q/windows?from={last}").status == 410, 200, 2), "the windows never expired")
need(ask(c, "hq-1", COUNT, 30) == ALL, "history lacks them")

c.add_node("hq", "hq-2")
c.save()
need(c.command("nodes", "add", "hq-2").returncode == 0, "not added")
narrow(c, "hq-2", 300)
c.form("hq-2")
need(c.command("nodes", "drain", "hq-1").returncode == 0, "not drained")
if CONTROL:
    need(ask(c, "hq-2", COUNT, 200) == ALL, "the copy never ended")
if not may_stop(c, "hq-1", 150) or not eventually(lambda: c.command("nodes", "remove", "hq-1").returncode == 0, 150, 1):
    fine("hq-1 may not go yet")
held, warnings = sum(files(c, "hq-2").values()), c.warnings("hq-2")
say(f"hq-1 had {sum(files(c, 'hq-1').values())} bytes of history, and hq-2 has {held}, with the warnings {warnings}")
c.kill("hq-1")
c.heal()
found = ask(c, "hq-2", COUNT, 25)
verdict(int(found != ALL), f"hq-1 was removed without --force when hq-2 had {held} bytes of 19 MB; the question now gets {found}")
