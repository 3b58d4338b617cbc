#!/usr/bin/env python3
"""a-1 was down, and its seat was lent. It runs again, and the placer gives the seat back. A member that stays crashes just then, and no
operator does anything. The site must go on saving. The control has the same crash once the seat has moved."""
from rig.layout import *

c = Cluster({"a": 4}, TOTALS, patience=6).form()
probes = [Probe(c, c.nodes[:], f"p{k}", one_row, "s") for k in range(6)]
console = Console(c, "a-4", "q")
need(console.flows() and may_stop(c, "a-1"), "the cluster did not settle")
c.kill("a-1")
need(eventually(lambda: "a-4" in members(c, "a"), 90, 1), "the seat was not lent")
c.form("a-1")
placer = need(eventually(c.placer), "no placer")
victim = "a-3" if placer == "a-2" else "a-2"
need(eventually(lambda: "a-1" in c.api("trios", at=placer)[1]["trios"][0]["members"], 90, 0.002), "the seat did not go back")
if CONTROL:
    time.sleep(5)
    need(may_stop(c, victim), "the trio did not settle")
c.kill(victim)
time.sleep(8)
if eventually(lambda: console.last() >= this_window() - 3, 55):
    fine("the site went on")
c.command("status")
bug(f"a minute after the crash of {victim} alone, the newest window is {this_window() - console.last()} s old, and probes get {probes[0].trouble[1:]}")
