#!/usr/bin/env python3
"""Known bug K10. A member is fenced off, a fencer dies, and the first returns. The control lets it return first."""
from rig import *


def scenario(c):
    c.probe("ams")
    c.watch("ams-3", "region_health")
    time.sleep(16)
    need(c.flowing(), "windows did not flow at first")
    c.kill("ams-1")
    time.sleep(18)
    need(c.flowing(), "windows did not flow with two members")
    if CONTROL:
        c.start("ams-1")
        need(c.ready("ams-1"), "ams-1 did not come back")
        time.sleep(8)
    c.kill("ams-2")
    if not CONTROL:
        c.start("ams-1")
    time.sleep(8)
    if c.flowing(40):
        verdict(0, "two live members carry on")
    say([line for line in c.call("ams-3", "/metrics")[1].splitlines() if line.startswith("braid_warning")])
    verdict(1, f"two members run on their own disks, and no window has come for {max(c.behind().values())} s")


Cluster({"ams": 3}, LANTERNET).run(scenario)
