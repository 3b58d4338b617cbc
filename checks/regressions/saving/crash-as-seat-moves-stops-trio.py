#!/usr/bin/env python3
"""a-1's seat is given to a-4, and one of the two members that stay crashes just then. Three of the four nodes run on their own disks,
so the site must go on saving. The control has the same crash once the seat has moved."""
from rig.layout import *

c = Cluster({"a": 4}, TOTALS, patience=6).form()
probes = [Probe(c, c.nodes[:], f"p{k}", one_row, "s") for k in range(6)]
console = Console(c, "a-4", "q")
need(console.flows() and may_stop(c, "a-2"), "the cluster did not settle")
placer = need(eventually(c.placer), "no placer")
victim = "a-3" if placer == "a-2" else "a-2"
need(eventually(lambda: c.api("nodes/a-1/replace", {"with": "a-4"}, at=placer)[0] == 200, 60, 1), "a-1 was not replaced")
if CONTROL:
    time.sleep(5)
    need(may_stop(c, victim), "the seat did not move")
c.kill(victim)
crashed = now()
time.sleep(5)
saves = lambda: any(status == 200 and batch["from"] > crashed + 2000 for p in probes for batch, status, _ in p.sent[-3:])
if eventually(lambda: saves() and console.last() >= this_window() - 3, 75):
    fine("the site went on")
c.command("status")
say(trios(c), warnings(c), probes[0].trouble)
bug(f"{(now() - crashed) // 1000} s after the crash of {victim} alone, the site gives no receipt, and its newest window is {this_window() - console.last()} s old")
