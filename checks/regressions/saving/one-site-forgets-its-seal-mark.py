#!/usr/bin/env python3
"""In a cluster of one site, a-3 is down while a-1 and a-2 save rows. Those two restart on empty directories (volumes not
mounted), and a-3 starts. The trio must not say that it had no rows. The control adds a second site, which keeps the catalog."""
from rig import *

A = ["a-1", "a-2", "a-3"]


def test(c):
    c.form()
    time.sleep(5)
    c.kill("a-3")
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
    shown = {w: e["rows"] for w, e in c.windows_in_time("a-1", "q", first, last, seconds=5).items()}
    for node in A[:2]:
        c.kill(node)
    for node in A[:2]:
        os.rename(c.data(node), c.data(node) + ".unmounted")
        c.start(node)
    time.sleep(10)
    c.start("a-3")
    for _ in range(7):
        time.sleep(5)
        status, lines = c.export("a-1", first, last, timeout=5)
        say("export:", status, lines, {node: c.warnings(node) for node in A})
        if status == 200 and len(lines) < 10:
            say("windows:", {w: e["rows"] for w, e in c.windows_in_time("a-1", "q", first, last, seconds=15).items()}, "before:", shown)
            for node in A[:2]:
                c.kill(node)
            for node in A[:2]:
                shutil.rmtree(c.data(node))
                os.rename(c.data(node) + ".unmounted", c.data(node))
                c.start(node)
            time.sleep(20)
            exports = {node: c.export(node, first, last, timeout=5) for node in A}
            say("with the real disks back:", {node: (code, len(found) if code == 200 else found, c.warnings(node)) for node, (code, found) in exports.items()}, c.exited())
            say({node: sum(e["rows"][0]["n"] for e in c.windows_in_time(node, "q", first, last, seconds=3).values()) for node in A})
            bug(f"the export answers 200 with {len(lines)} of 10 acknowledged batches")
    if "ingest-history-lost" not in c.warnings("a-1"):
        unclear("no export, and no ingest-history-lost")
    fine("the trio waits, and says that its history is lost")


test(Cluster({"a": 3, "b": {"nodes": 3, "streams": []}} if CONTROL else {"a": 3}, TOTALS, jit=True, patience=6))
