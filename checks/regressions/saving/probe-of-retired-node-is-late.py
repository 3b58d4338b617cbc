#!/usr/bin/env python3
"""A site's second trio is retired, and probes are left as they were. One still uses a-4, which forwards its batches. a-4 stands still,
and the probe goes to a-1 after 3 s. None of its rows may be late. The control retires nothing."""
from rig.layout import *

FIRST, SECOND = ["a-1", "a-2", "a-3"], ["a-4", "a-5", "a-6"]
c = Cluster({"a": dict(nodes=6, ingest=[FIRST, SECOND])}, TOTALS, patience=6).form()
others = [Probe(c, [FIRST[k % 3]], f"p{k}", one_row, "s") for k in range(18)]
probe = Probe(c, ["a-4"], "unchanged", one_row, "s")
console = Console(c, "a-1", "q")
need(console.flows(), "no windows")
if not CONTROL:
    retire_second_trio(c, "a", FIRST)
time.sleep(15)
if probe.trouble and now() - probe.trouble[0] < 3000:
    fine(f"a-4 takes no more batches: {probe.trouble}")
first = this_window() - 3
need(not late([probe], first), "the probe was late before the fault")
probe.turn = 0
probe.nodes.append("a-1")
c.pause("a-4")
time.sleep(12)
c.resume("a-4")
need(console.flows() and now() - probe.sent[-1][0]["until"] < 2000, "the probe did not go on")
for line in c.logged("gave up")[-2:]:
    say(line)
conclude(late([probe], first) and f"one node stood still, and a probe that tried another after 3 s has late windows: {late([probe], first)}")
