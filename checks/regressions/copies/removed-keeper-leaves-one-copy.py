#!/usr/bin/env python3
"""Four nodes on four machines. A sound keeper of raw rows is replaced and removed as the manual says, with no --force, while its heir copies over a narrow
link. Its machine is given back, and then one disk fails. --control: the link is not narrow, and the operator waits until the heir has the files."""
from rig.asking import *
from rig.layout import on_machines

own_network()
c = Cluster({"ams": 4}, TOTALS.replace("VARCHAR)", "VARCHAR) WITH (retention = '30 d')"), retention="60s")
old, other, third, new = c.nodes
kept = lambda node: sum(size for name, size in files(c, node).items() if name.endswith(".parquet")) >> 20
c.site("ams")["ingest"] = [old, other, third]
on_machines(c, *[[node] for node in c.nodes])
c.form()
for _ in range(10):
    save(c, "ams", [{"v": v, "t": noise(10_000)} for v in range(100)])
question, right = "SELECT count(*) AS n FROM s WHERE site = 'ams'", (200, [{"n": 1000}])
c.await_expiry("ams", "s", this_window() + 1)
need(ask(c, old, question, 30) == right and kept(old), "the rows were not kept")
if not CONTROL:
    narrow(c, new, 50)
need(c.command("nodes", "replace", old, "--with", new, "--at", other).returncode == 0, "the seat did not move")
if CONTROL:
    need(eventually(lambda: kept(new)), "the heir copied nothing")
if not eventually(lambda: c.command("nodes", "remove", old, "--at", other).returncode == 0, 45, 3):
    fine("the old keeper may not go yet")
say("MiB of files:", {node: kept(node) for node in c.nodes})
c.kill(old)
c.wipe(old)
time.sleep(5)
swap_disk(c, other)
c.heal()
found = ask(c, third, question, 45)
conclude(found != right and f"one disk failed after a removal with no --force, and the count of 1,000 acknowledged rows gets {found}")
