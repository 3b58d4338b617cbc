#!/usr/bin/env python3
"""a-3 dies, and a-1 and a-2 save ten batches. a-1 loses its disk, and a-2 is down with its disk intact. The operator starts a-1 and a-3,
and runs `stop-waiting --force`. Later a-2 returns. Neither an export nor a window may then deny those rows without a mark.
In the control a-1 keeps its disk."""
from rig.layout import *

c = Cluster({"a": 3}, TOTALS, patience=6).form()
console = Console(c, "a-2", "q")
need(console.flows() and may_stop(c, "a-3"), "the cluster did not settle")
c.kill("a-3")
saved, first, last = save_ten(c, ["a-1", "a-2"])
need(saved == 10 and eventually(lambda: console.last() >= last), "no receipts, or no windows")
count = lambda windows: sum(row["n"] for event in windows if first <= event["window"] <= last for row in event["rows"])
before, wrong = count(console.windows), []
c.kill("a-1", "a-2")
if not CONTROL:
    c.wipe("a-1")
c.start("a-1", "a-3")
time.sleep(12)
for _ in range(3):
    for node in ("a-1", "a-3"):
        c.command("nodes", "stop-waiting", node, "--force")
    if c.ready("a-1", "a-3", seconds=8):
        break


def look(when, node):
    found, windows = exported(c, node, first, last, 15), c.windows_in_time(node, "q", first, last, 15)
    marked = any(event.get("partial") or event.get("left_out_sites") for event in windows.values())
    say(when, node, "exports", found, "and counts", count(windows.values()), warnings(c))
    if found not in (None, saved) or (last in windows and not marked and count(windows.values()) != before):
        wrong.append(f"{when}, {node} exports {found} of {saved} and counts {count(windows.values())} of {before}")


look("without a-2", "a-3")
c.start("a-2")
c.ready(*c.nodes, seconds=40)
time.sleep(5)
for node in ("a-2", "a-3"):
    look("with a-2 back", node)
conclude("; ".join(wrong))
