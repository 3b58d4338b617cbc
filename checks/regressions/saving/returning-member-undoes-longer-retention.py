#!/usr/bin/env python3
"""One member is cut off, and the cluster's retention then goes from a minute to a day. The batches that were kept at that moment must still
be there after the member is back. --pause and --kill choose another fault. --control: the retention changes before the fault."""
from rig import *

own_network()
FAULT = next((word[2:] for word in sys.argv if word in ("--pause", "--kill")), "cut")


def lengthen():
    c.file["retention"] = "24h"
    c.save()
    need(eventually(lambda: c.command("catalog", "retention", "--apply").returncode == 0, 30), "the retention was not changed")


def kept(node, first, last):
    status, lines = c.export(node, first, last)
    if status == 410:
        status, lines = c.export(node, lines["oldest_window"], last)
    need(status == 200, f"the export got {status} {lines}")
    return {(line["source"], line["from"]) for line in lines}


def scenario(c):
    for _ in range(6):
        c.probe("ams", 1, "s", lambda: {"v": 1, "t": ""})
    console = c.watch("ams-1", "q")
    need(console.flows(), "no windows flow")
    began = this_window()
    time.sleep(65)
    if CONTROL:
        lengthen()
    {"cut": lambda node: c.unplug([node]), "pause": c.pause, "kill": c.kill}[FAULT]("ams-3")
    if not CONTROL:
        lengthen()
    last = this_window()
    time.sleep(40)
    before = kept("ams-1", began, last)
    c.heal()
    c.start("ams-3") if FAULT == "kill" else c.resume("ams-3")
    need(c.ready("ams-3") and console.flows(), "the member did not return")
    time.sleep(15)
    lost = before.difference(*(kept(node, began, last) for node in c.nodes))
    windows = len({begin // 1000 for _, begin in lost})
    conclude(lost and f"{len(lost)} batches of {windows} windows were exported while the member was away, and no member gives them now")


c = Cluster({"ams": 3}, TOTALS, retention="60s")
c.by_group = True
c.run(scenario)
