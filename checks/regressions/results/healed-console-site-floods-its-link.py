#!/usr/bin/env python3
"""A console site's link has 2 Mbit/s, for 0.15 of traffic. It is cut for 30 s. A minute after it has healed, windows must be on time.
--control: there is no cut."""
from rig import *
from rig.wide import WideCluster

MBIT = 2
c = WideCluster({"ams": 3, "fra": dict(nodes=1, streams=[]), "tyo": dict(nodes=2, streams=[])},
                NUMBERS + "CREATE QUERY sums AS SELECT k, SUM(x) AS x FROM measurements GROUP BY k;").form()
europe, tokyo = c.region("europe"), c.at["tyo"]
for _ in range(3):
    c.probe("ams", 200, make_row=lambda: {"k": random.randrange(20000), "x": random.randrange(10**12)})
for node in tokyo:
    skim(c, node, "sums")


def observe():
    """The Mbit/s that the link is offered in the next 10 s, and by how many seconds the last console is then behind."""
    before = c.bytes_sent(europe, tokyo)
    time.sleep(10)
    mbit, behind = (c.bytes_sent(europe, tokyo) - before) * 8 / 1e7, max(c.behind(-1).values())
    say(f"{mbit:.2f} Mbit/s are offered, and consoles are {behind} s behind")
    return mbit, behind


need(c.flowing(), "no windows came")
c.wan("cap", europe, tokyo, MBIT)
need(any(mbit < MBIT / 8 and behind <= 2 for mbit, behind in (observe() for _ in range(4))), "the link had no room before the cut")
if not CONTROL:
    c.cut(tokyo)
time.sleep(30)
c.heal()
mbit, behind = zip(*[observe() for _ in range(9)][5:])
conclude(min(behind) > 3 and f"90 s after the link healed, consoles are {behind[-1]} s behind, and it is offered {mbit[-1]:.0f} Mbit/s")
