#!/usr/bin/env python3
"""A site's only console node is down for about 8 s, behind a link of 2 Mbit/s that had room for its traffic.
From 5 s after it is ready, windows must be on time. --control: the node keeps running."""
from rig import *
from rig.wide import WideCluster

c = WideCluster({"ams": 3, "fra": dict(nodes=1, streams=[]), "tyo": dict(nodes=1, streams=[])},
                NUMBERS + "CREATE QUERY sums AS SELECT k, SUM(x) AS x FROM measurements GROUP BY k;").form()
europe = c.region("europe")
for _ in range(3):
    c.probe("ams", 200, make_row=lambda: {"k": random.randrange(20000), "x": random.randrange(10**12)})
c.wan("cap", europe, ["tyo-1"], 2)
time.sleep(40)
if not CONTROL:
    c.kill("tyo-1")
    time.sleep(5)
    c.form("tyo-1")
first = this_window()
skim(c, "tyo-1", "sums", first)
for _ in range(7):
    before = c.bytes_sent(europe, ["tyo-1"])
    time.sleep(10)
    say(f"{(c.bytes_sent(europe, ['tyo-1']) - before) * 8 / 1e7:.2f} Mbit/s are offered, and {len(c.seen['tyo-1', 'sums'])} windows have come")
on_time = sum(first + 5 <= w["window"] < first + 65 and w["got"] <= w["window"] * 1000 + 3000 for w in c.seen["tyo-1", "sums"])
conclude(on_time < 55 and f"only {on_time} of 60 live windows were on time")
