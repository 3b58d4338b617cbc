#!/usr/bin/env python3
"""A region is cut off, and suspended for longer than input is kept. A table by region must get all its rows back."""
from rig import *
from rig.mixed import *

own_network()
c = Cluster({"ams": 3, "tyo": dict(nodes=3, consoles=False), "nyc": dict(nodes=1, consoles=False, streams=[])},
            HEAD + text("reg"), places=PLACES, retention="60s").form()
sources, console = probes(c, ["ams", "tyo"]), Console(c, "ams-1", "reg")
c.await_expiry("ams", "m", this_window() + 5)
c.cut(c.names("tyo"))
time.sleep(15)
c.must("sites/tyo/suspend", "")
suspended = this_window()
need(eventually(lambda: console.windows[-1].get("left_out_sites")), "tyo was not left out")
time.sleep(240)  # The old version waits five minutes for the region's last checkpoints.
c.await_expiry("ams", "m", suspended)
c.heal()
time.sleep(20)
say(c.must("sites/tyo/resume", ""))
need(eventually(lambda: not console.windows[-1].get("left_out_sites"), 90) and console.flows(), "tyo was not taken back")
time.sleep(8)
say(console.windows[-1])
conclude(report(sources, [console])[:1] or console.windows[-1].get("partial"))
