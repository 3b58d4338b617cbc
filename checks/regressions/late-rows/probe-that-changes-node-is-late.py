#!/usr/bin/env python3
"""One trio, of which ams-1 is frozen. A probe that declares nothing opens a new connection, as after a DNS look-up, and this time gets ams-1.
It tries another node after 1.5 s. --control: no member is frozen."""
from spread import *


def scenario(c):
    for k in range(8): spawn(probe, c, f"steady-{k}", lambda nodes: "ams-3")
    c.watch("ams-2", "q"); need(c.flowing(), "no windows"); time.sleep(12)
    moves_at = int(time.time()) + 8.7
    spawn(probe, c, "mover", lambda nodes: nodes[0] if time.time() > moves_at else "ams-2", 1.5)
    time.sleep(4)
    if not CONTROL: say("freezing ams-1"); c.pause("ams-1")
    time.sleep(moves_at + 5 - time.time())
    mine = [r for r in c.receipts if r[0]["source"] == "mover"]
    need(any(r[1][0][0] == "ams-1" for r in mine), "the probe did not move")
    late = [r for r in mine[4:] if r[2]["late_windows"]]
    for _, tries, reply in late: say("sent to (node, ms after until)", tries, reply)
    for line in [l for l in open("ams-2.log") if "gave up" in l][:3]: print(line, end="")
    verdict(int(bool(late)), f"{len(late)} receipts name a late window")


Cluster({"ams": 3}, NUMBERS + SQL).run(scenario)
