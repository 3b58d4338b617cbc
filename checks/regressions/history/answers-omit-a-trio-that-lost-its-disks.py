#!/usr/bin/env python3
"""A site loses its disks, and is reopened as the runbook says. Its export of the time before gets 410. A question about that time must then be
refused, and not answered from the other site alone. --control: the site restarts on its own disks."""
from rig.asking import *

c = Cluster({"ams": 3, "lon": dict(nodes=3, consoles=False)}, TOTALS).form()
lon, first = c.names("lon"), this_window()
for site in ("ams", "lon"):
    save(c, site, [{"v": 1}] * 10)
last = this_window() + 1
QUESTION = f"SELECT site, count(*) AS n FROM s WHERE ts BETWEEN to_timestamp({first}) AND to_timestamp({last}) GROUP BY site ORDER BY site"
whole = answer(c, "ams-1", QUESTION)
need(len(whole) == 2, f"at first: {whole}")
time.sleep(10)
c.kill(*lon)
if CONTROL:
    c.form(*lon)
else:
    time.sleep(0.5)
    c.wipe(*lon)
    c.start(*lon)
    need(eventually(lambda: "ingest-history-lost" in str(c.problems("ams-1")), 60), "no ingest-history-lost")
    need(eventually(lambda: c.command("site", "suspend", "lon", "--at", "ams-1").returncode == 0, 40), "not suspended")
    need(eventually(lambda: c.command("nodes", "accept-loss", "lon-1", "--force", "--at", "ams-1").returncode == 0, 30), "the loss was not accepted")
    need(c.command("site", "resume", "lon", "--at", "ams-1").returncode == 0 and c.ready(*lon), "not resumed")
status, rows = ask(c, "ams-1", QUESTION, 30)
exported = c.export("lon-1", first, last)[0]
need(status in (200, 503), f"{status} {rows}")
verdict(int(status == 200 and rows != whole), f"before: {whole}; now lon's export gets {exported}, and the question {status} {rows}")
