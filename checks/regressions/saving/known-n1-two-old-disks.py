#!/usr/bin/env python3
"""a-3 dies. The disks of a-1 and a-2 are copied, the two save ten batches, and both go back to the copies. With a-3 back, the trio must not
say that it had no rows. The control gives only a-1 its copy."""
from rig.layout import *

PAIR = ["a-1", "a-2"]
c = Cluster({"a": 3}, TOTALS, patience=6).form()
console = Console(c, "a-1", "q")
need(console.flows() and may_stop(c, "a-3"), "the cluster did not settle")
c.kill("a-3")
c.pause(*PAIR)
for node in PAIR:
    shutil.copytree(c.data(node), c.data(node) + ".copy")
c.resume(*PAIR)
saved, first, last = save_ten(c, PAIR)
need(saved == 10 and eventually(lambda: console.last() >= last), "no receipts, or no windows")
count = lambda windows: sum(row["n"] for event in windows if first <= event["window"] <= last for row in event["rows"])
before = count(console.windows)
c.kill(*PAIR)
for node in PAIR[:1] if CONTROL else PAIR:
    c.wipe(node)
    os.rename(c.data(node) + ".copy", c.data(node))
c.start(*c.nodes)
found = exported(c, "a-3", first, last)
if found is None:
    need(not CONTROL and warnings(c), "no export")
    fine(f"the trio refuses the export, and warns: {warnings(c)}")
after = count(c.windows("a-3", "q", first, last).values())
conclude((found != saved or after != before) and f"the export has {found} of {saved} acknowledged batches, and windows that counted {before} rows now count {after}; warnings: {warnings(c)}")
