#!/usr/bin/env python3
"""Three sites ingest. The only nodes of two are being drained, and keep running. Then a query is replaced. Nothing fails.

--control drains only one of them."""
import sys, time
from rig import *
from rig.mixed import *

c = Cluster({"ams": dict(nodes=3), "nyc": dict(nodes=1, region="america", consoles=False), "tyo": dict(nodes=1, region="asia", consoles=False)}, HEAD + text("cnt") + text("hop"), ["m"], patience=5).form()
sources = probes(c, ["ams", "nyc", "tyo"])
consoles = [Console(c, "ams-1", q) for q in ("cnt", "hop")]
need(all(x.flows() for x in consoles), "no windows")
for node in ["nyc-1"] if CONTROL else ["nyc-1", "tyo-1"]:
    need(c.api(f"nodes/{node}/drain", "")[0] == 200, "the drain was refused")
time.sleep(20)
say("after the drains:", {x.query: now() // 1000 - x.last() for x in consoles}, c.problems())
need(c.command("query", "replace", "-", text=text("cnt", 1)).returncode == 0, "not replaced")
time.sleep(35)
for x in consoles:
    say(x.query, [[r["node"] for r in s["replicas"]] for s in c.api(f"queries/{x.query}/explain")[1]["stages"]], x.status)
c.command("why-stale")
behind = {x.query: now() // 1000 - x.last() for x in consoles if x.last() < now() // 1000 - 20}
need(all(p.sent[-1][0]["until"] > now() - 3000 for p in sources), "a site saves nothing")
verdict(1, f"with every node up, these queries are so many seconds behind: {behind}") if behind else verdict(0, "all queries went on")
