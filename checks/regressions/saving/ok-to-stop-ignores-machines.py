#!/usr/bin/env python3
"""A trio has a-1 and a-2 on one machine, and a-3 on another. If `ok-to-stop a-3` says yes, the site must save without a-3.
The control has a machine for each node."""
from rig.layout import *

own_network()
c = Cluster({"a": 3}, TOTALS, patience=6)
on_machines(c, *([["a-1"], ["a-2"]] if CONTROL else [["a-1", "a-2"]]), ["a-3"])
c.form()
probes = [Probe(c, c.nodes[:], f"p{k}", one_row, "s") for k in range(6)]
console = Console(c, "a-1", "q")
need(console.flows() and may_stop(c, "a-2"), "the cluster did not settle")
time.sleep(5)
if not may_stop(c, "a-3", 10):
    need(not CONTROL, "a-3 may not stop")
    fine("ok-to-stop says no")
kill(c.processes.pop("a-3"), signal.SIGTERM)
time.sleep(3)
conclude(not console.flows(25) and f"ok-to-stop said yes, but the newest window is {this_window() - console.last()} s old, and no batch is saved")
