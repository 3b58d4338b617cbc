#!/usr/bin/env python3
"""A site has two trios, and one member of the second is dead. One-offs with no `ts` and no key are sent to the three sound nodes of the
first trio in turn. Each must be saved by its third try. The control kills nobody."""
from rig.layout import *

FIRST, SECOND = ["a-1", "a-2", "a-3"], ["a-4", "a-5", "a-6"]
c = Cluster({"a": dict(nodes=6, ingest=[FIRST, SECOND])}, TOTALS).form()
console = Console(c, "a-1", "q")
sources = [f"laptop-{k}" for k in range(24)]
for source in sources:
    need(c.send(FIRST, {"source": source, "rows": one_row()})[0] == 200, "no receipt at first")
need(may_stop(c, "a-5"), "the cluster did not settle")
if not CONTROL:
    c.kill("a-5")
time.sleep(15)
need(console.flows(), "windows do not flow")
answers = {source: [] for source in sources}


def send(source):
    for node in FIRST:
        began = now()
        status, reply = c.post(node, {"source": source, "rows": one_row()})
        answers[source].append((node, status, now() - began, reply))
        if status == 200:
            return
        time.sleep(1)


for thread in [spawn(send, source) for source in sources]:
    thread.join()
never = {source: tries for source, tries in answers.items() if tries[-1][1] != 200}
for item in never.items():
    say(*item)
need(console.flows(), "windows do not flow")
conclude(never and f"{len(never)} of {len(sources)} sources got no receipt from any of three sound nodes, though their trio has two sound members")
