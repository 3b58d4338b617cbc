#!/usr/bin/env python3
"""Two disks of one trio are lost, and the runbook's steps are followed. A checkpointed table's replicas keep their disks.

--control loses one disk, so the same suspension and resume need no accept-loss."""
import sys, time
from rig import *
from rig.mixed import *

c = Cluster({"ams": dict(nodes=3), "nyc": dict(nodes=3, region="america", consoles=False)}, HEAD + text("cnt") + text("reg"), ["m"], patience=5, retention="60s").form()
sources = probes(c, ["ams", "nyc"])
x, other = Console(c, "ams-1", "reg"), Console(c, "ams-1", "cnt")
need(x.flows(), "no windows")
first = x.windows[0]["window"]
need(eventually(lambda: c.call("ams-1", f"/v1/streams/m/batches?from={first}&to={first}")[0] == 410, 200), "nothing expired")
rows = lambda x: {r["o"]: r["n"] for r in x.windows[-1]["rows"]}
before = rows(x)
holders = {r["node"] for s in c.api("queries/reg/explain")[1]["stages"] for r in s["replicas"] if r.get("zone") == "america"}
lost = sorted(c.names("nyc"), key=holders.__contains__)[:1 if CONTROL else 2]
say("the table has", before, "and the replicas of nyc's part are on", holders, "; emptying", lost)
c.kill(*lost); c.wipe(*lost); c.start(*lost)
need(c.ready(*lost) if CONTROL else eventually(lambda: "ingest-history-lost" in dict(c.problems()), 60), "the trio did not notice")
need(eventually(lambda: c.command("site", "suspend", "nyc").returncode == 0, 60), "not suspended")
need(x.flows(40), "no windows without nyc")
say(x.windows[-1])
if not CONTROL:
    need(c.command("nodes", "accept-loss", lost[0], "--force").returncode == 0, "the loss was not accepted")
c.command("site", "resume", "nyc")
counts = lambda: not c.api("queries/reg")[1]["left_out_sites"]
eventually(lambda: x.end or counts(), 60)
time.sleep(3)
c.command("status")
say(x.windows[-1], x.end)
if not x.end:
    need(counts() and x.flows(20), "nyc did not rejoin")
    verdict(*((0, "the table went on") if rows(x)["ams"] >= before["ams"] else (1, f"the table had {before}, and has {rows(x)}")))
c.command("query", "replace", "-", text=text("reg"))
mended = Console(c, "ams-1", "reg")
mended.flows(30)
verdict(1, f"the query stopped ({x.end['error'][:60]}). The table had {before}, and after the mend it has {mended.windows and rows(mended)}")
