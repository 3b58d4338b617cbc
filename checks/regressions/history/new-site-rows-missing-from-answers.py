#!/usr/bin/env python3
"""A site is added to a cluster with Lanternet's queries, and gives receipts at once. A question about raw rows must then have those rows, or
be refused. --control: it is asked only once the site counts in windows."""
from rig.asking import *

c = Cluster({"ams": 3}, LANTERNET).form()
save(c, "ams", [{"target": "10.0.0.1", "rtt_us": 1000}], "measurements")
QUESTION = "SELECT count(*) AS n FROM measurements WHERE site = 'fra'"
answer(c, "ams-1", QUESTION)
c.add_site("fra", 3, consoles=False)
c.save()
need(c.command("site", "add", "fra").returncode == 0, "not added")
c.form(*c.names("fra"))
probe = Probe(c, c.names("fra"), "p", lambda: [{"target": "10.0.0.2", "rtt_us": 1000}], "measurements")
receipted = lambda: sum(reply["saved"] for _, status, reply in list(probe.sent) if status == 200)
need(eventually(lambda: counted([probe]) if CONTROL else receipted(), 120), "fra gave no receipt")
began, short = time.time(), []
while time.time() < began + 10 or not counted([probe]):
    need(time.time() < began + 120, "fra never opened")
    saved = receipted()
    status, rows = ask(c, "ams-1", QUESTION)
    if status == 200 and rows[0]["n"] < saved:
        short.append(f"{rows[0]['n']} of {saved} rows with receipts, {time.time() - began:.0f} s after the first")
    time.sleep(2)
conclude(short and f"{len(short)} answers with status 200 lacked rows; the last had {short[-1]}")
