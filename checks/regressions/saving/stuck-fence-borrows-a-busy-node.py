#!/usr/bin/env python3
"""known-k10-fence-stuck, with a second site in the region, on six machines that are half busy. A member is fenced off, a fencer dies, and the first returns.
A node of the other site must be lent the seat. --control: the first returns before the fencer dies."""
from rig.layout import *

HALF_BUSY = """import os, sys, time
os.sched_setaffinity(0, {int(sys.argv[1])})
while True:
    end = time.time() + .01
    while time.time() < end: pass
    time.sleep(.01)"""

own_network()
c = Cluster({"ams": 3, "fra": {"nodes": 3, "streams": []}}, TOTALS, places=PLACES, heap="256m", patience=6)
on_machines(c, *[[node] for node in c.nodes])
c.form()
for core in os.sched_getaffinity(0):
    launch([sys.executable, "-c", HALF_BUSY, str(core)], f"busy-{core}.log")
probes = [Probe(c, c.at["ams"], f"probe-{n}", one_row, "s") for n in range(3)]
console = Console(c, "fra-1", "q")
need(console.flows() and may_stop(c, "ams-1"), "the cluster did not settle")
c.kill("ams-1")
time.sleep(18)
need(console.flows(), "windows did not flow with two members")
if CONTROL:
    c.start("ams-1")
    need(c.ready("ams-1"), "ams-1 did not come back")
    time.sleep(8)
c.kill("ams-2")
began = time.time()
if not CONTROL:
    c.start("ams-1")
time.sleep(8)
flows = console.flows(40)
say(f"{time.time() - began:.0f} s after the second death the members are", sorted(members(c, "ams")), "; loads:", [node.get("load") for node in c.api("nodes")[1]["nodes"]])
conclude(not flows and f"two members run on their own disks beside three sound nodes, and no window has come for 48 s: {c.problems()}")
