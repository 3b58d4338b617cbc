#!/usr/bin/env python3
"""Of a trio's 21 probes, five die together, most of them in one shard. They may hold a window for their lease. --control: no shards."""
from rig import *

own_network()
c = Cluster({"ams": 3}, TOTALS.replace("t VARCHAR)", "t VARCHAR) WITH (failover = '100 ms')"))
c.java += ROOM_FOR_SHARDS
c.form()
if not CONTROL: c.flood_until_sharded()
probes = [Probe(c, c.nodes, f"probe-{n:02}", lambda: [{"v": 1}], stream="s") for n in range(21)]
console = c.watch("ams-1", "q")
time.sleep(15 if CONTROL else 50)


def delay_after(dying):
    first = this_window()
    for probe in dying: probe.held = True
    need(console.reaches(first + 3, 60), "the windows stopped")
    delay = max(event["got"] - 1000 * event["window"] - 1000 for event in console.windows if event["window"] >= first)
    say([probe.source for probe in dying], "held a window for", delay, "ms")
    for probe in dying: probe.held = False
    time.sleep(13)
    return delay


logs = ["".join(map(text_of, glob.glob(f"ams-1/data/ingest/trio-ams/{shard}/*.v1"))) for shard in (2, 3)]
shards = sorted(([probe for probe in probes if probe.source in log] for log in logs), key=lambda own: abs(len(own) - 6))
probes.sort(key=lambda probe: probe not in shards[0])
for n, probe in enumerate(probes): probe.turn = n  # So every node goes on hearing probes.
say(len(shards[0]), "probes are in that shard")
time.sleep(12)
delays = [delay_after(probes[:5]) for _ in range(3)]
verdict(int(sorted(delays)[1] > 4000), f"five deaths of 21 held a window for {delays} ms")
