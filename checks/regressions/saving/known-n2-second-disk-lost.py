#!/usr/bin/env python3
"""a-3 dies, and a-1 and a-2 save ten batches. a-1 loses its disk. Before it is refilled, a-2's disk fails too, and is restored from a copy
that was made before a-3 died. The batches are gone, so the trio must not say that it had no rows.
In the control a-2 keeps its disk."""
from rig.layout import *

c = Cluster({"a": 3}, TOTALS, patience=6).form()
need(may_stop(c, "a-3"), "the cluster did not settle")
time.sleep(2)
c.pause("a-2")
shutil.copytree(c.data("a-2"), "copy")
c.resume("a-2")
time.sleep(2)
c.kill("a-3")
saved, first, last = save_ten(c, ["a-1", "a-2"])
need(saved == 10, "no receipts")
time.sleep(20)
c.kill("a-1")
c.wipe("a-1")
c.kill("a-2")
if not CONTROL:
    c.wipe("a-2")
    os.rename("copy", c.data("a-2"))
c.start(*c.nodes)
found = exported(c, "a-3", first, last)
if found is None:
    need(not CONTROL and warnings(c), "no export")
    fine(f"the trio refuses the export, and warns: {warnings(c)}")
time.sleep(5)
conclude(found != saved and f"the export answers 200 with {found} of {saved} acknowledged batches; warnings: {warnings(c)}")
