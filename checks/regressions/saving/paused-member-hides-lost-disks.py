#!/usr/bin/env python3
"""a-3 is paused while a-1 and a-2 save rows. Those two restart on empty directories (volumes not mounted), and a-3 wakes.
The trio must wait with ingest-history-lost. The control has a-3 stopped and started instead of paused."""
from rig import *

A, B = ["a-1", "a-2", "a-3"], ["b-1", "b-2", "b-3"]


def test(c):
    c.form()
    time.sleep(5)
    c.kill("a-3") if CONTROL else c.pause("a-3")
    time.sleep(3)
    first = now() // 1000
    for _ in range(10):
        if c.send(A[:2], {"source": "x", "rows": [{"v": 1}]})[0] != 200:
            unclear("no receipt")
        time.sleep(0.3)
    last = now() // 1000
    time.sleep(42)  # The catalog's mark is now far beyond these windows.
    status, lines = c.export("a-1", first, last)
    if status != 200 or len(lines) != 10:
        unclear(f"before the fault: {status} {lines}")
    for node in A[:2]:
        c.kill(node)
    for node in A[:2]:
        os.rename(c.data(node), c.data(node) + ".unmounted")
        c.start(node)
    time.sleep(10)
    c.start("a-3") if CONTROL else c.resume("a-3")
    for turn in range(10):
        time.sleep(5)
        if turn == 3:
            say("a-1 and a-2 start once more, still on their empty directories")
            for node in A[:2]:
                c.kill(node)
                c.start(node)
        status, lines = c.export("a-1", first, last, timeout=5)
        say("export:", status, lines, {node: c.warnings(node) for node in A})
        if status == 200 and len(lines) < 10:
            bug(f"the export answers 200 with {len(lines)} of 10 acknowledged batches; warnings: {c.warnings('a-1')}")
    if "ingest-history-lost" not in c.warnings("a-1"):
        unclear("no export, and no ingest-history-lost")
    fine("the trio waits, and says that its history is lost")


test(Cluster({"a": {"nodes": 3, "consoles": False}, "b": {"nodes": 3, "streams": []}}, TOTALS, jit=True, patience=6))
