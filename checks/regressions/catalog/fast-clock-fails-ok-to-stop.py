#!/usr/bin/env python3
"""One node's clock is 30 s fast, and every query is live. `ok-to-stop` must say yes to each of the others. --control: all clocks are right."""
from rig.layout import *

own_network()


def scenario(c):
    for _ in range(3):
        c.probe("ams", 1, "s", lambda: {"v": 1})
    console = c.watch("ams-1", "q")
    need(console.flows() and all(may_stop(c, node) for node in c.nodes), "the cluster did not settle")
    for fast in c.nodes:
        c.clock(fast, 0 if CONTROL else 30)
        time.sleep(5)
        if refused := [node for node in c.nodes if node != fast and not may_stop(c, node, 30)]:
            need(console.flows(5), "the windows have stopped")
            c.command("ok-to-stop", refused[0])
            bug(f"beside the fast clock of {fast}, ok-to-stop said no to {refused} for 30 s")
        c.clock(fast, 0)
        time.sleep(5)
    fine("every node could stop")


c = Cluster({"ams": 3}, TOTALS)
for node in c.nodes:
    c.clock(node, 0)
c.run(scenario)
