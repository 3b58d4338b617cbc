#!/usr/bin/env python3
"""A cluster runs on 0.5 until its logs have a finished segment, and is upgraded. It must start, and have its batches.
RELEASE_0_5 names a built checkout of 0.5. The control runs on this build throughout."""
from rig.layout import *

c = Cluster({"a": 3}, TOTALS, retention="60s")
c.home = HOME if CONTROL else need(os.environ.get("RELEASE_0_5"), "RELEASE_0_5 must name a built checkout of 0.5")
c.form()
probes = [Probe(c, c.nodes[:], f"p{k}", lambda: [{"v": 1, "t": 200 * "x"}], "s") for k in range(6)]
need(eventually(lambda: all(len(glob.glob(c.data(node) + "/ingest/trio-a/*.v1")) > 1 for node in c.nodes), 120), "no segment was finished")
saved, first, last = save_ten(c, c.nodes)
time.sleep(3)
for process in c.processes.values():
    kill(process, signal.SIGTERM)
c.home = HOME
c.start(*c.nodes)
need(eventually(lambda: c.exited() or c.ready(*c.nodes, seconds=1), 90), "the cluster did not form again")
time.sleep(3)
if ended := c.exited():
    bug(f"the upgraded nodes ended with {ended}: {c.log(min(ended)).splitlines()[-1]}")
conclude(exported(c, "a-1", first, last) != saved and "the export lacks batches")
