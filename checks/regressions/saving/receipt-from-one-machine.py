#!/usr/bin/env python3
"""A site has two machines, and its default trio has a-1 and a-2 on the first. The second machine goes down. No batch may get a receipt,
since no second machine can have it. The control has a machine for each node."""
from rig.layout import *

own_network()
c = Cluster({"a": 3}, TOTALS, patience=6)
machines = [["a-1"], ["a-2"], ["a-3"]] if CONTROL else [["a-1", "a-2"], ["a-3"]]
on_machines(c, *machines)
c.start(*c.nodes)
need(eventually(lambda: c.exited() or c.ready(*c.nodes, seconds=1), 120), "the cluster did not form")
if c.exited():
    need(not CONTROL and any("machine" in c.log(node).splitlines()[-1] for node, code in c.exited().items() if code == 2), c.log("a-1")[-500:])
    fine("the layout is refused")
time.sleep(8)
say("problems:", c.problems())
c.kill("a-3")
saved, first, last = save_ten(c, ["a-1", "a-2"], 15)
running = sum(any(node in c.processes for node in machine) for machine in machines)
conclude(saved and running < 2 and f"{saved} batches got receipts while one machine ran")
