#!/usr/bin/env python3
"""A table by region is older than its input. A region is suspended for longer than input is kept. It must get back the rows that it had before.
--control: it is resumed at once."""
from rig import *
from rig.mixed import *

c = Cluster({"ams": 3, "tyo": dict(nodes=1, region="asia", consoles=False)}, HEAD + text("reg"), retention="100s").form()
sources, console = probes(c, c.at), Console(c, "ams-1", "reg")
c.await_expiry("ams", "m", this_window() + 5)
c.must("sites/tyo/suspend", "")
if not CONTROL: c.await_expiry("ams", "m", this_window())
need(eventually(lambda: console.windows[-1].get("left_out_sites")), "tyo was not left out")
say(c.must("sites/tyo/resume", ""))
need(eventually(lambda: not console.windows[-1].get("left_out_sites"), 90), "tyo was not taken back")
time.sleep(8)
say(console.windows[-1])
conclude(report(sources, [console])[:1])
