#!/usr/bin/env python3
"""A site of two nodes borrows its third seat. One node is down, and the other then dies with its disk. The site is suspended as the runbook says, and
the lender's disk is swapped if `ok-to-stop` allows it. The acknowledged batches must be there when the site is back. --control doesn't suspend it."""
from rig.layout import *

c = Cluster({"ams": 3, "los": dict(nodes=2, consoles=False)}, TOTALS, places=PLACES, patience=5).form()
lender = trios(c)["los"]["members"][2]
time.sleep(3)
c.kill("los-2")
saved, first, last = save_ten(c, ["los-1"])
need(saved == 10, "the rows were not saved")
time.sleep(2)
c.kill("los-1"), c.wipe("los-1")
time.sleep(5)
need(CONTROL or eventually(lambda: c.command("site", "suspend", "los").returncode == 0, 30, 1), "the suspension was refused")
if swapped := c.command("ok-to-stop", lender, "--wait", "8").returncode == 0:
    c.kill(lender), c.wipe(lender), c.start(lender)
c.start("los-1", "los-2")
is_lost = lambda: "ingest-history-lost" in c.warnings("los-1")
need(eventually(lambda: is_lost() or exported(c, "los-2", first, last, 1) == saved, 60, 1), "the trio neither came back nor gave up")
if is_lost():
    c.command("nodes", "stop-waiting", "los-1", "--force")  # The runbook's "Keep the last disk"
found = exported(c, "los-2", first, last, 10)
conclude(found != saved and f"ok-to-stop let {lender} go: {swapped}. Of {saved} acknowledged rows the export has {found}; {warnings(c)}")
