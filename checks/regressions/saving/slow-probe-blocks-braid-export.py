#!/usr/bin/env python3
"""One of seven probes has a clock that is 80 s slow, so all its batches are late. Nothing fails.
`braid export --from -85 --to -10` must give those sealed windows within 20 s. --control: that probe's clock is right."""
from rig import *

own_network()
SLOW_MILLIS = 0 if CONTROL else 80_000


def slow_probe():
    until = now() - SLOW_MILLIS
    while True:
        time.sleep(0.25)
        begin, until = until, now() - SLOW_MILLIS
        c.send(c.nodes, {"source": "slow", "from": begin, "until": until, "rows": [{"ts": begin, "v": 1, "t": ""}]})


def scenario(c):
    for _ in range(6):
        c.probe("ams", 1, "s", lambda: {"v": 1, "t": ""})
    console = c.watch("ams-1", "q")
    need(console.flows(), "no windows flow")
    time.sleep(82)
    spawn(slow_probe)
    time.sleep(5)
    began = time.time()
    done = c.command("export", "s", "s.jsonl", "--from", "-85", "--to", "-10")
    seconds = time.time() - began
    need(console.flows(5), "the windows have stopped")
    conclude((done.returncode or seconds > 20) and f"braid export exited with {done.returncode} after {seconds:.0f} s")


c = Cluster({"ams": 3}, TOTALS)
c.run(scenario)
