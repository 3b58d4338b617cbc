#!/usr/bin/env python3
"""The trio is stopped with SIGTERM, and a-1 and a-2 are backed up. a-3 stays down, so the two go on after `stop-waiting`, and save ten batches.
Both are then restored. With a-3 back, the trio must not say that it had no rows. The control stops the nodes with SIGKILL."""
from rig.layout import *

own_network()
PAIR = ["a-1", "a-2"]
c = Cluster({"a": 3}, TOTALS, patience=6)
c.home = os.environ.get("RELEASE", c.home)
c.form()
console = Console(c, "a-1", "q")
need(console.flows() and may_stop(c, "a-3"), "the cluster did not settle")
for thread in [spawn(kill, c.processes.pop(node), signal.SIGKILL if CONTROL else signal.SIGTERM) for node in c.nodes]:
    thread.join()
for node in PAIR:
    subprocess.run(["cp", "-a", c.data(node), node + ".backup"], check=True)
c.start(*PAIR)
time.sleep(15)
for node in PAIR:
    c.command("nodes", "stop-waiting", node, "--force")
need(c.ready(*PAIR, seconds=40), "the two did not go on")
saved, first, last = save_ten(c, PAIR)
need(saved == 10 and eventually(lambda: console.last() >= last), "no receipts, or no windows")
count = lambda windows: sum(row["n"] for event in windows if first <= event["window"] <= last for row in event["rows"])
before = count(console.windows)
c.kill(*PAIR)
c.wipe(*PAIR)
for node in PAIR:
    subprocess.run(["cp", "-a", node + ".backup", c.data(node)], check=True)
c.start(*c.nodes)
found = exported(c, "a-3", first, last, 25)
if found is None:
    need("ingest-history-lost" in c.warnings("a-1"), "no export")
    fine(f"the trio refuses the export, and warns: {warnings(c)}")
after = count(c.windows("a-3", "q", first, last).values())
conclude((found != saved or after != before) and f"the export has {found} of {saved} acknowledged batches, and windows that counted {before} rows now count {after}; warnings: {warnings(c)}")
