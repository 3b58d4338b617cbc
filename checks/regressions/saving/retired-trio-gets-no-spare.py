#!/usr/bin/env python3
"""A site of six nodes has retired its second trio, so three nodes are spare. a-3 dies, and its seat is lent. A good while later a-2 dies.
Results must go on. The control has had one trio and three spares from the start."""
from rig.layout import *

FIRST, SECOND = ["a-1", "a-2", "a-3"], ["a-4", "a-5", "a-6"]
c = Cluster({"a": dict(nodes=6, ingest=[FIRST] if CONTROL else [FIRST, SECOND])}, TOTALS, patience=6).form()
probes = [Probe(c, FIRST[:], f"p{k}", one_row, "s") for k in range(12)]
console = Console(c, "a-1", "q")
need(console.flows(), "no windows")
if not CONTROL:
    retire_second_trio(c, "a", FIRST)
need(may_stop(c, "a-3"), "the site did not settle")
c.kill("a-3")
need(eventually(lambda: (found := members(c, "a")) and "a-3" not in found, 90, 1), "the seat was not lent")
eventually(lambda: (found := trios(c)) and not any("a-3" in trio["members"] for trio in found.values()), 25, 1)
time.sleep(15)
c.command("site", "trios")
need(console.flows(), "windows stopped at the first death")
c.kill("a-2")
time.sleep(10)
if eventually(lambda: console.last() >= this_window() - 3, 45):
    fine("results went on")
c.command("status")
bug(f"with spares running, the retired trio is still on {sorted(members(c, 'a+2'))}, and the newest window is {this_window() - console.last()} s old")
