#!/usr/bin/env python3
"""Two members of a trio share a machine, and the third's seat moves to a new one over a narrow link. As soon as the old holder has deleted
its raw rows, the shared machine loses its disk. --control: the cluster file lists the lone member first."""
from rig.asking import *
from rig.layout import members, on_machines, relist

own_network()
c = Cluster({"ams": 4}, TOTALS.replace("VARCHAR)", "VARCHAR) WITH (retention = '30 d')"), retention="60s")
pair, old, new = ["ams-1", "ams-2"], "ams-3", "ams-4"
listed = lambda lone: [lone, *pair] if CONTROL else [*pair, lone]
kept = lambda node: sum(size for name, size in files(c, node).items() if name.endswith(".parquet")) >> 20
c.site("ams")["ingest"] = listed(old)
on_machines(c, pair, [old], [new])
c.form()
for _ in range(10):
    save(c, "ams", [{"v": v, "t": noise(10_000)} for v in range(100)])
question, right = "SELECT count(*) AS n FROM s WHERE site = 'ams'", (200, [{"n": 1000}])
c.await_expiry("ams", "s", this_window() + 1)
need(ask(c, old, question, 30) == right and eventually(lambda: kept(old)), "the rows were not kept")
narrow(c, new, 100)
need(relist(c, "ams", listed(new)), "the list was not changed")
need(eventually(lambda: new in members(c, "ams"), 60, 1), "the seat did not move")
eventually(lambda: not kept(old), 40)
say("MiB of files:", {node: kept(node) for node in c.nodes}, c.problems())
c.kill(*pair)
c.wipe(*pair)
c.heal()
say("MiB of files:", left := {node: kept(node) for node in c.nodes})
if not any(left.values()):
    c.start(*pair)
    time.sleep(20)
    bug(f"one machine was lost, and no node has the 1,000 acknowledged rows. Their count gets {ask(c, new, question, 5)}")
fine("a copy is left")
