#!/usr/bin/env python3
"""A probe sends a batch of one second every second, and declares a failover time of 500 ms. Its clock is 230 ms slow, which is within half a grace, and its requests
take 230 ms to the site. So each batch comes within `grace` of its end, and well within its lease. Nothing fails, and no row may be late. It takes three minutes.

Its batches end at the half second. --control: they end at the whole second, with the same clock and path."""
from rig import *

CLOCK_MS, PATH_MS = 230, 230
c = Cluster({"a": 3}, TOTALS).form()
others = [Probe(c, c.nodes, f"other-{n}", lambda: [{"v": 1}], "s") for n in range(6)]
need(Console(c, "a-1", "q").flows(), "no windows")
until, late, slowest = (this_window() + 2) * 1000 + (0 if CONTROL else 500), [], 0
for n in range(180):
    begin, until = (until, until + 1000) if n else (until - 1, until)
    time.sleep(max(0, (until + CLOCK_MS + PATH_MS) / 1000 - time.time()))
    slowest = max(slowest, now() - until)
    status, reply = c.send(c.nodes, {"source": "probe", "from": begin, "until": until, "rows": [{"ts": begin, "v": 1}] * (n > 0)}, headers={"Braid-Failover-Ms": "500"})
    need(status == 200, "no receipt")
    if n and reply["late_windows"]:
        late.append(n)
    if len(late) == 10:
        break
need(slowest < 700, f"the probe itself was {slowest} ms behind")
say(c.logged("gave up")[:1], f"it was at most {slowest} ms behind")
conclude(late and f"with no fault, the rows of a steady probe are late in its seconds {late}")
