#!/usr/bin/env python3
"""A trio is on three machines, and the first also runs the spare a-4. The third machine dies, and a-3's seat is lent. While the second
restarts, the site must give no receipt, since only one machine runs. The script then loses that one machine's disk, and looks for the
batches. In the control the spare has a machine of its own."""
from rig.layout import *

own_network()
c = Cluster({"a": 4}, TOTALS, patience=6)
machines = [["a-1"], ["a-2"], ["a-3"], ["a-4"]] if CONTROL else [["a-1", "a-4"], ["a-2"], ["a-3"]]
on_machines(c, *machines)
c.form()
need(may_stop(c, "a-3") and members(c, "a") == {"a-1", "a-2", "a-3"}, "the cluster did not settle")
c.kill("a-3")
if not eventually(lambda: "a-4" in members(c, "a"), 70, 1):
    need(not CONTROL, "the seat was not lent")
    fine("the seat is not lent to a node on a member's machine")
time.sleep(10)
problems, allowed = [code for code, _ in c.problems()], c.api("ok-to-stop?nodes=a-2")[1]
say("problems:", problems, "; ok-to-stop a-2:", allowed)
c.kill("a-2")
saved, first, last = save_ten(c, ["a-1", "a-4"], 15)
if not saved:
    need(not CONTROL, "no receipt")
    fine("one machine alone gives no receipt")
c.kill(*machines[0])
c.wipe(*machines[0])
c.start(*[node for node in c.nodes if node not in c.processes])
found = exported(c, "a-2", first, last)
say("exported:", found, warnings(c))
if CONTROL:
    need(found == saved, f"the export has {found}")
conclude(not CONTROL and f"{saved} batches got receipts from one machine, with the problems {problems}; after the loss of its disk the export has {found or 'none'}")
