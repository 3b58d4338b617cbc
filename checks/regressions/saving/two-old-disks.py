#!/usr/bin/env python3
"""a-3 is down while a-1 and a-2 save rows. Those two restart on earlier copies of their data, and a-3 starts. The trio must not say
that it had no rows. The control gives only a-1 its copy. With OLD=CHECKOUT the cluster begins on that release, and is upgraded first."""
from rig import *

A = ["a-1", "a-2", "a-3"]


def restart(c, node, home):
    c.kill(node)
    c.home = home
    c.start(node)
    if not eventually(lambda: c.ready(*A) and not any(code.startswith("ingest") for n in A for code in c.warnings(n))):
        bug(f"after a restart of {node}: { {n: c.warnings(n) for n in A} } {c.exited()}")


def test(c):
    new, old = c.home, os.environ.get("OLD")
    c.home = old or new
    c.form()
    time.sleep(5)
    if old:
        for node, home in [("a-1", new), ("a-1", old), ("a-1", new), ("a-2", new), ("a-3", new)]:
            restart(c, node, home)
        time.sleep(15)
    for node in A[:2]:
        c.pause(node)
        shutil.copytree(c.data(node), c.data(node) + ".copy")
        c.resume(node)
    time.sleep(30)
    c.kill("a-3")
    first = now() // 1000
    for _ in range(10):
        if c.send(A[:2], {"source": "x", "rows": [{"v": 1}]})[0] != 200:
            unclear("no receipt")
    last = now() // 1000
    time.sleep(2)
    for node in A[:2]:
        c.kill(node)
    for node in A[:1] if CONTROL else A[:2]:
        shutil.rmtree(c.data(node))
        os.rename(c.data(node) + ".copy", c.data(node))
    for node in A:
        c.start(node)
    for _ in range(8):
        time.sleep(5)
        status, lines = c.export("a-1", first, last, timeout=5)
        say("export:", status, len(lines) if status == 200 else lines, {node: c.warnings(node) for node in A})
        if status == 200:
            (fine if len(lines) == 10 else bug)(f"the export has {len(lines)} of 10 acknowledged batches")
    if CONTROL or "ingest-history-lost" not in c.warnings("a-1"):
        unclear("no export")
    say(c.braid("nodes", "stop-waiting", "a-1", "--force"))
    if not c.ready(*A) or c.send(A, {"source": "x", "rows": [{"v": 1}]})[0] != 200:
        bug("the trio does not go on")
    fine("the trio said that its history was lost, and went on when told to")


test(Cluster({"a": 3}, TOTALS, jit=True, patience=6))
