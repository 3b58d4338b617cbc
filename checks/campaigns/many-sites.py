#!/usr/bin/env python3
"""many-sites.py SEED SECONDS: nine sites of one node and two trios, whose frames are combined on the way, through drawn faults, suspensions and replacements."""
from rig import *
from rig.mixed import *

own_network()
draw, sites = random.Random(int(sys.argv[1])), [f"s{n:02}" for n in range(9)]
trio_at = lambda n: [sites[(n + k) % len(sites)] + "-1" for k in range(3)]
c = Cluster({site: dict(nodes=1, consoles=site in ("s00", "s08"), ingest=[trio_at(n)] * 2) for n, site in enumerate(sites)}, HEAD + "".join(map(text, TEXTS)), heap="256m", patience=5).form()
sources = [Probe(c, trio_at(n), site, lambda site=site: [{"o": site, "k": next(keys)}], period=.5, site=site) for n, site in enumerate(sites)]
consoles = [Console(c, node, query) for node in ("s00-1", "s08-1") for query in TEXTS]
need(all(x.flows(120) for x in consoles), "no windows")
end, version, stuck = time.time() + int(sys.argv[2]), 0, []
order = lambda *words: say("  ", words[0], str(c.api(*words, seconds=10))[:160])
while time.time() < end and not stuck:
    step, site, query = draw.choice(["kill", "empty", "pause", "cut", "mute", "twins", "twins", "suspend", "lost", "replace", "slice"]), draw.choice(sites[3:-2]), draw.choice(["cnt", "tab", "reg"])
    node, began, version = site + "-1", this_window(), version + 1
    say("==", step, site, query)
    if step in ("kill", "empty"): c.kill(node); c.wipe(*[node] * (step == "empty")); time.sleep(5); c.form(node)
    if step in ("pause", "twins"):
        nodes = {r["node"] for r in c.api("network")[1]["replicas"] if r["query"] == query and r["stage"] == 1} if step == "twins" else [node]
        c.pause(*nodes); time.sleep(6); c.resume(*nodes)
    if step in ("cut", "mute"): c.cut([node], both=step == "cut"); time.sleep(6); c.heal()
    if step in ("suspend", "lost"):
        nodes = [node, c.nodes[c.nodes.index(node) + 1]] * (step == "lost")
        away = ",".join(other for n, other in enumerate(sites) if other == site or nodes and set(nodes) < set(trio_at(n)))
        c.kill(*nodes); time.sleep(6)
        order(f"sites/{away}/suspend", ""); time.sleep(10)
        c.start(*nodes); c.ready(*nodes); order(f"sites/{away}/resume", "")
    if step == "replace": order("queries", text(query, version))
    if step == "slice": order("slices/" + query, {"stage": 1, "slices": draw.choice([1, 2, 3])}, "PUT")
    goal = this_window() + 2
    eventually(lambda: all(x.last() > goal for x in consoles), 90)
    stuck = [(x.query, x.node, x.status, x.end) for x in consoles if x.last() <= goal]
    say("   the slowest window took", max(w["got"] - 1000 * w["window"] - 1000 for x in consoles for w in x.windows[-200:] if w["window"] >= began - 1), "ms")
    eventually(lambda: "ingest-history" not in str(c.problems()))
time.sleep(25)
c.command("status")
say(sum(len(x.windows) for x in consoles), "windows;", sum(bool(reply["late_windows"]) for p in sources for _, _, reply in p.sent[3:]), "late batches")
conclude(report(sources, consoles) and "wrong windows" or stuck or c.exited())
