#!/usr/bin/env python3
"""a-3 dies, and a-1 and a-2 are backed up. They save a late batch, and then enough to begin a new segment. Both are restored with
`cp -a backup/. data`. With a-3 back, the trio must report the loss. The control begins no new segment."""
from rig.layout import *

own_network()
PAIR = ["a-1", "a-2"]
c = Cluster({"a": 3}, TOTALS, patience=6).form()
console = Console(c, "a-1", "q")
need(console.flows() and may_stop(c, "a-3"), "the cluster did not settle")
window = console.last()
time.sleep(2)
c.kill("a-3")
c.pause(*PAIR)
for node in PAIR:
    subprocess.run(["cp", "-a", c.data(node), node + ".backup"], check=True)
c.resume(*PAIR)
start = window * 1000
need(c.send(PAIR, {"source": "x", "from": start, "until": start + 500, "last": True, "rows": [{"ts": start, "v": 1}]})[0] == 200, "no receipt")
time.sleep(3)
while not CONTROL and any(len(glob.glob(c.data(node) + "/ingest/trio-a/*.v1")) < 2 for node in PAIR):
    need(c.send(PAIR, {"source": "y", "rows": [{"v": 1, "t": os.urandom(500).hex()} for _ in range(2000)]})[0] == 200, "no receipt")
time.sleep(2)
c.kill(*PAIR)
for node in PAIR:
    subprocess.run(["cp", "-a", node + ".backup/.", c.data(node)], check=True)
c.start(*c.nodes)
found = exported(c, "a-3", window, window, 25)
if found is None:
    need("ingest-history-lost" in c.warnings("a-1"), "no export")
    fine(f"the trio refuses the export, and warns: {warnings(c)}")
conclude(found != 1 and f"the export answers 200 without an acknowledged batch; windows flow: {bool(console.flows(20))}; warnings: {warnings(c)}")
