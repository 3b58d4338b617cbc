#!/usr/bin/env python3
"""A stream has a `grace` of 6 s for a probe whose batches come 4 s after their time. Nothing fails. A one-off with an Idempotency-Key is
sent again and again for 40 s, and must get a receipt and count once. In the control the probe is not behind."""
from rig.layout import *

BEHIND = 0 if CONTROL else 4000
c = Cluster({"a": 3}, TOTALS.replace("VARCHAR);", "VARCHAR) WITH (grace = '6 s');")).form()
prompt = [Probe(c, c.nodes[:], f"p{k}", one_row, "s") for k in range(6)]
console, refused = Console(c, "a-1", "q"), []


def delayed_probe():
    until = began = now()
    while True:
        time.sleep(0.25)
        end = now() - min(BEHIND, (now() - began) // 2)
        status, reply = c.send(c.nodes, {"source": "delayed", "from": until, "until": end, "rows": [{"ts": until, "v": 1}]})
        if status != 200 or reply["late_windows"] and until > began + 3000:
            refused.append((status, reply))
        until = end


need(console.flows(), "no windows")
spawn(delayed_probe)
time.sleep(12)
need(c.post("a-1", {"source": "laptop", "rows": one_row()})[0] == 200, "a one-off with no key was refused too")
tries, end = [], time.time() + 40
while time.time() < end and (not tries or tries[-1][0] != 200):
    tries.append(c.post(c.nodes[len(tries) % 3], {"source": "laptop", "rows": [{"v": 10**6}]}, headers={"Idempotency-Key": "k1"}))
    time.sleep(random.random() / 2)
need(console.flows(), "windows do not flow")
need(not refused, f"the delayed probe was not waited for: {refused[:2]}")
times = sum(row["total"] or 0 for window in console.windows for row in window["rows"]) // 10**6
conclude((tries[-1][0] != 200 or times != 1) and f"after {len(tries)} tries the keyed one-off has {tries[-1]}, and counts {times} times, while windows flow")
