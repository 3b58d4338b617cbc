#!/usr/bin/env python3
"""A source that declares 0 is on time, and then gains only a millisecond with each batch, while it asks for 5 s in heads-ups. --control sends no heads-ups."""
from rig import *

c = Cluster({"a": 3}, "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT);\nCREATE QUERY q AS SELECT COUNT(*) AS n FROM m;").form()
for _ in range(5): c.probe("a", 1, "m", lambda: {"v": 1})
console, until = Console(c, "a-1", "q"), now()
need(console.flows(), "no windows")


def send(end):
    global until
    batch, until = {"source": "stuck", "from": until, "until": end, "rows": []}, end
    need(c.post("a-1", batch, "m", headers={"Braid-Failover-Ms": "0"})[0] == 200, "a batch was not saved")


for _ in range(40): time.sleep((250 - now() % 250) / 1000); send(now())
first, end = until // 1000, time.time() + 60
while console.last() < first + 3 and time.time() < end:
    send(until + 1)
    for node in c.nodes * (not CONTROL): c.call(node, "/v1/streams/m/pending", {"source": "stuck", "until": this_window() * 1000, "failover_ms": 5000})
    time.sleep(.2)
need(console.last() >= first + 3, "the windows never came")
worst = max(e["got"] - 1000 * (e["window"] + 1) for e in console.windows if e["window"] >= first)
# Its own budget is worth about 2.5 s, and the heads-ups 5 s.
verdict(int(worst > 10_000), f"a window was held for {worst} ms")
