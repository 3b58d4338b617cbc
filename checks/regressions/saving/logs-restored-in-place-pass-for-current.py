#!/usr/bin/env python3
"""a-3 dies. The files of a-1 and a-2 are backed up, the two save ten batches, and both are restored with `cp -a backup/. data`. With a-3 back,
the trio must not say that it had no rows. With --plain the directories are removed, and restored with `cp -r`. The control removes them, and uses `cp -a`."""
from rig.layout import *

own_network()
PAIR, IS_PLAIN = ["a-1", "a-2"], "--plain" in sys.argv
c = Cluster({"a": 3}, TOTALS, patience=6).form()
console = Console(c, "a-1", "q")
need(console.flows() and may_stop(c, "a-3"), "the cluster did not settle")
c.kill("a-3")
c.pause(*PAIR)
for node in PAIR:
    subprocess.run(["cp", "-a", c.data(node), node + ".backup"], check=True)
c.resume(*PAIR)
saved, first, last = save_ten(c, PAIR)
need(saved == 10 and eventually(lambda: console.last() >= last), "no receipts, or no windows")
count = lambda windows: sum(row["n"] for event in windows if first <= event["window"] <= last for row in event["rows"])
before = count(console.windows)
c.kill(*PAIR)
if CONTROL or IS_PLAIN:
    c.wipe(*PAIR)
for node in PAIR:
    subprocess.run(["cp", "-r" if IS_PLAIN else "-a", node + ".backup/.", c.data(node)], check=True)
c.start(*c.nodes)
found = exported(c, "a-3", first, last)
if found is None:
    need(warnings(c), "no export")
    fine(f"the trio refuses the export, and warns: {warnings(c)}")
after = count(c.windows("a-3", "q", first, last).values())
conclude((found != saved or after != before) and f"the export has {found} of {saved} acknowledged batches, and windows that counted {before} rows now count {after}; warnings: {warnings(c)}")
