#!/usr/bin/env python3
"""Two suspended sites are resumed, and one of them still seals nothing. --control: only the sound one is resumed."""
from resumed import *


def scenario(c):
    begin(c, "fra,lon")
    order(c, "sites/lon/resume" if CONTROL else "sites/fra,lon/resume")
    back = eventually(lambda: any(row["site"] == "lon" for row in c.seen["ams-1", "q"][-1]["rows"]), 40)
    newest(c); c.command("status")
    receipt = [r for r in c.receipts if r[0] == "lon"][-1]
    need(receipt[3]["open_from"] > now() - 8000 and not receipt[3]["late_windows"], "lon does not seal on time")
    verdict(0, "lon counts again") if back else verdict(1, "lon seals on time, and is still left out 40 s after its resume")


cluster().run(scenario)
