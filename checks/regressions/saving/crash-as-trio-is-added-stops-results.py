#!/usr/bin/env python3
"""A site gains a second trio, and one of its three nodes crashes just as the change is confirmed. The first trio is sound and has every
source, so results must go on. The control has the same crash once the new trio has sealed its first windows."""
from rig.layout import *

FIRST, SECOND = ["a-1", "a-2", "a-3"], ["a-4", "a-5", "a-6"]
c = Cluster({"a": dict(nodes=6, ingest=[FIRST])}, TOTALS, patience=6).form()
probes = [Probe(c, FIRST[:], f"p{k}", one_row, "s") for k in range(8)]
console = Console(c, "a-1", "q")
need(console.flows() and may_stop(c, "a-6"), "the cluster did not settle")
placer = need(eventually(c.placer), "no placer")
victim = "a-5" if placer == "a-6" else "a-6"
status, reply = c.api("sites", {**c.site("a"), "ingest": [FIRST, SECOND]}, at=placer)
need(status == 200, f"the trio was not added: {reply}")
if CONTROL:
    time.sleep(15)
    need(may_stop(c, victim), "the new trio did not settle")
c.kill(victim)
crashed = now()
time.sleep(15)
if eventually(lambda: console.last() >= this_window() - 3, 65):
    fine("results went on")
c.command("status")
c.command("why-stale", "q")
say(trios(c), warnings(c))
bug(f"{(now() - crashed) // 1000} s after the crash of {victim} alone, the newest window is {this_window() - console.last()} s old, "
    f"though the last receipt is {(now() - probes[0].sent[-1][0]['until']) // 1000} s old")
