#!/usr/bin/env python3
"""A site of one node, which borrows two seats, loses its machine, and is suspended as the runbook says. Meanwhile a lender's disk is swapped by the
manual's steps. Every acknowledged row must still be there when the site is back. --control doesn't suspend the site."""
from rig.layout import *

SQL = "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT) WITH (retention = '30 d');\nCREATE QUERY q AS SELECT COUNT(*) AS n FROM s;"
c = Cluster({"ams": 3, "los": dict(nodes=1, consoles=False)}, SQL, places=PLACES, retention="60s").form()
lender = trios(c)["los"]["members"][1]
probe = Probe(c, ["los-1"], "p", one_row, "s")
time.sleep(5)
probe.stop()
saved, last = sum(len(batch["rows"]) for batch, status, _ in probe.sent if status == 200), this_window()
ask = lambda: c.api("select", "SELECT count(*) AS n FROM s WHERE site = 'los'", seconds=10, at="ams-3")
has_all = lambda: (reply := ask())[0] == 200 and reply[1]["rows"] == [{"n": saved}]
need(saved and eventually(has_all, 30, 1), "the rows were never kept")
c.await_expiry("los", "s", last)
time.sleep(25)  # The other members' logs follow.
need(has_all(), "the rows did not outlast the log")

c.kill("los-1"), c.wipe("los-1")
time.sleep(12)
need(CONTROL or c.command("site", "suspend", "los").returncode == 0, "the suspension was refused")
need(has_all(), "the rows did not outlast one disk")


def swap(seconds):
    if c.command("ok-to-stop", lender, "--wait", str(seconds)).returncode != 0:
        return False
    c.kill(lender), c.wipe(lender), c.form(lender)
    return need(eventually(lambda: not any("ingest-history-incomplete" in codes for codes in warnings(c).values()), 60, 1), "the swap did not end")


swapped = swap(20)
time.sleep(5)
c.form("los-1")
c.command("site", "resume", "los")
need(swapped or swap(100), "the swap was never allowed")
is_whole = eventually(has_all, 40, 2)
c.command("status")
conclude(not is_whole and f"ok-to-stop let the disk of {lender} go, and the {saved} acknowledged rows with it: {ask()}")
