#!/usr/bin/env python3
"""Two sites ingest, and a third only runs replicas. Each node with a replica crashes in turn, and no console may wait for a replacement.
--drained drains the third site first. --control has no third site."""
from rig import *
from rig import mixed

own_network()
c = Cluster({"ams": 3, "nyc": 3, **({} if CONTROL else {"tyo": dict(nodes=1, streams=[], consoles=False)})}, mixed.HEAD + "".join(map(mixed.text, mixed.TEXTS)), places=PLACES).form()
if "--drained" in sys.argv: c.must("nodes/tyo-1/drain", "")
sources = mixed.probes(c, ["ams", "nyc"])
consoles = [Console(c, node, name) for name in mixed.TEXTS for node in ("ams-1", "ams-2", "nyc-1", "nyc-2")]
time.sleep(25)
late, struck = [], set()
for _ in range(4):
    replicas = [r for r in c.api("network")[1]["replicas"] if r["scope"] != "site"]
    if not (node := next((r["node"] for r in sorted(replicas, key=lambda r: -r["stage"]) if r["node"] not in struck), None)): break
    struck.add(node)
    began = this_window()
    c.kill(node)
    time.sleep(16)
    delays = {f"{x.query}@{x.node}": max([w["got"] - 1000 * (w["window"] + 1) for w in x.windows if w["window"] >= began] + [now() - 1000 * (x.last() + 2)]) for x in consoles if x.node != node}
    say(node, "crashed: worst", max(delays.values()), "ms;", over := {k: v for k, v in delays.items() if v > 2000}, *(f"{r['query']}.{r['stage']}@{r['node']}" for r in replicas if over))
    late += [(node, over)] * bool(over)
    c.form(node)
    time.sleep(12)
conclude(mixed.report(sources, consoles)[:2] or late)
