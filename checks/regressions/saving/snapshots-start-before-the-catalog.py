#!/usr/bin/env python3
"""a-3 dies. The volumes of a-1 and a-2 are snapshotted, the two save ten batches, and later go back to the snapshots. The placer and the catalog's
majority run on at site b. Site a starts while it is cut off from b. Once the cut heals, it must report the loss.
The control has no cut. It needs root, for loop devices."""
from rig.layout import *

own_network()
PAIR = ["a-1", "a-2"]
c = Cluster({"b": 3, "a": 3}, TOTALS, patience=6)
c.real_disks()
c.form()
site, console = c.names("a"), Console(c, "b-1", "q")
need(console.flows() and may_stop(c, "a-3"), "the cluster did not settle")
while (placer := need(eventually(lambda: c.placer("b-1")), "no placer")) in site:
    c.kill(placer)
    need(eventually(lambda: c.placer("b-1") not in (placer, None, False)), "no new placer")
    c.start(placer)
    need(c.ready(placer) and may_stop(c, "a-3"), "the cluster did not settle")
c.kill("a-3")
c.pause(*PAIR)
for node in PAIR:
    subprocess.run(f"sync -f {node} && cp --sparse=always {node}.img {node}.snapshot", shell=True, check=True)
c.resume(*PAIR)
saved, first, last = save_ten(c, PAIR)
need(saved == 10 and eventually(lambda: console.last() >= last + 5), "no receipts, or no windows")
c.kill(*PAIR)
time.sleep(12)
for node in PAIR:
    os.rename(node + ".snapshot", node + ".img")
    c.remount(node)
if CONTROL:
    c.start(*site)
else:
    c.cut(site)
    c.start(*site)
    c.ready(*site, seconds=25)
    c.heal()
time.sleep(15)
need(c.placer("b-1") == placer, "the placer changed")
found = exported(c, "a-3", first, last, 10)
if "ingest-history-lost" in c.warnings("a-1"):
    fine(f"the trio warns: {warnings(c)}")
need(found is not None, "no export")
conclude(found != saved and f"the export has {found} of {saved} acknowledged batches; warnings: {warnings(c)}; problems: {c.problems()}")
