#!/usr/bin/env python3
"""Three sites ingest. The only node of one is drained, and keeps running. Then the only node of another crashes.

--control drains nothing."""
import sys, time
from rig import *
from rig.mixed import *

c = Cluster({"ams": dict(nodes=3), "nyc": dict(nodes=1, region="america", consoles=False, ingest=[["nyc-1", "ams-1", "ams-2"]]),
             "tyo": dict(nodes=1, region="asia", consoles=False, ingest=[["tyo-1", "ams-2", "ams-3"]])}, HEAD + "".join(map(text, TEXTS)), ["m"], patience=5).form()
sources = [Probe(c, nodes, s, lambda s=s: [{"o": s, "k": next(keys)}], site=s)
           for s, nodes in {"ams": c.names("ams"), "nyc": ["ams-1", "ams-2"], "tyo": ["ams-2", "ams-3"]}.items()]
consoles = [Console(c, "ams-1", q) for q in TEXTS]
need(all(x.flows() for x in consoles), "no windows")
if not CONTROL:
    need(c.command("nodes", "drain", "nyc-1", timeout=60).returncode == 0, "the drain did not end")
time.sleep(10)
for q in TEXTS:
    say(q, [[r["node"] for r in s["replicas"]] for s in c.api(f"queries/{q}/explain")[1]["stages"]])
say(c.problems(), c.api("ok-to-stop?nodes=tyo-1"))
c.kill("tyo-1")
time.sleep(45)
c.command("status")
c.command("why-stale")
say({x.query: max(w["got"] - 1000 * w["window"] - 1000 for w in x.windows[-45:]) for x in consoles})
behind = {x.query: now() // 1000 - x.last() for x in consoles if x.last() < now() // 1000 - 20}
need(all(p.sent[-1][0]["until"] > now() - 3000 for p in sources), "a site saves nothing")
verdict(1, f"45 s after one crash, these queries are so many seconds behind: {behind}") if behind else verdict(0, "all queries went on")
