#!/usr/bin/env python3
"""While two disks are full, `site release` gives up on probes that are alive and asking several times a second.
The control leaves the release out. It mounts three tmpfs volumes in a mount namespace of its own."""
from rig import *

own_network()
NODES = ["a-1", "a-2", "a-3"]


def test(c):
    for node in NODES:
        os.mkdir(f"{WORK}/{node}")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", f"{WORK}/{node}"], check=True)
    c.form()
    receipts, done = [], []

    def probe(k):
        begin = now()
        while not done:
            time.sleep(0.25)
            until = now()
            batch = {"source": f"p{k}", "from": begin, "until": until, "rows": [{"ts": t, "v": 1, "t": os.urandom(2000).hex()} for t in range(begin, until, 100)]}
            receipts.append(c.send(NODES[k % 3:] + NODES[:k % 3], batch, seconds=120, timeout=2))
            begin = until

    for k in range(4):
        spawn(probe, k)
    time.sleep(8)
    before = len(receipts)
    for node in NODES[:2]:
        subprocess.run(["dd", "if=/dev/zero", f"of={WORK}/{node}/filler", "bs=64k"], capture_output=True)
    eventually(lambda: all("ingest-disk-full" in c.warnings(node) for node in NODES[:2]))
    time.sleep(15)
    if c.post("a-3", {"source": "x", "rows": [{"v": 1}]})[0] != 503:
        unclear("the site still saves")
    say("warnings:", {node: c.warnings(node) for node in NODES})
    answer = "" if CONTROL else c.braid("site", "release", "a").stdout.strip()
    time.sleep(3)
    for node in NODES[:2]:
        os.remove(f"{WORK}/{node}/filler")
    stalled = len(receipts)
    time.sleep(12)
    done.append(1)
    if len(receipts) < stalled + 20 or any(status != 200 for status, _ in receipts):
        unclear("the site did not recover")
    late = sum(len(reply["late_windows"]) for _, reply in receipts[before:])
    if late:
        bug(f"release said \"{answer}\" of probes that never stopped asking, and their receipts list {late} late windows")
    fine("no row is late")


test(Cluster({"a": 3}, TOTALS, jit=True, patience=6))
