#!/usr/bin/env python3
"""Two of three sites are retired: suspended, drained and switched off. Then one node of the third comes back on an empty disk.

--control has only one site to retire."""
import sys, time
from rig import *
from rig.mixed import *

retired = {"nyc": "america"} if CONTROL else {"nyc": "america", "tyo": "asia"}
c = Cluster({"ams": dict(nodes=3), **{s: dict(nodes=1, region=r, consoles=False) for s, r in retired.items()}}, HEAD + text("cnt") + text("reg").replace("FROM m GROUP", "FROM m WHERE site = 'ams' GROUP"), ["m"], patience=5, retention="60s").form()
probes(c, ["ams"])
x = Console(c, "ams-1", "reg")
need(x.flows(), "no windows")
first = x.windows[0]["window"]
need(eventually(lambda: c.call("ams-1", f"/v1/streams/m/batches?from={first}&to={first}")[0] == 410, 120), "nothing expired")
time.sleep(10)
need(c.command("site", "suspend", *retired).returncode == 0, "not suspended")
for site in retired:
    need(c.api(f"nodes/{site}-1/drain", "")[0] == 200, "not drained")
left = lambda: {n["name"]: n["replicas"] for n in c.api("nodes")[1]["nodes"] if n["draining"] and n["replicas"]}
eventually(lambda: not left(), 30)
say("replicas left on drained nodes:", left())
c.kill(*(site + "-1" for site in retired))
time.sleep(15)
say(c.problems())
holders = [r["node"] for r in c.api("queries/reg/explain")[1]["stages"][1]["replicas"] if r["node"] in c.processes]
before = x.windows[-1]["rows"]
say("the table has", before, "and is on", holders)
c.kill(holders[0]); c.wipe(holders[0]); c.form(holders[0])
goal = now() // 1000 + 5
eventually(lambda: x.end or x.last() > goal, 25)
if x.last() <= goal and (x.end or "state-lost" in dict(c.problems())):
    verdict(1, f"the table ran on {holders} alone, and is lost with that one disk; its query gives no more windows")
need(x.last() > goal, f"no windows: {c.problems()}")
verdict(0, f"the table went on: {x.windows[-1]['rows']}")
