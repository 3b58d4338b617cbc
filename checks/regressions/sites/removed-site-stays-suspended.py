#!/usr/bin/env python3
"""A suspended console site whose last node is removed stays suspended for good: `status` exits 1 for ever, and the step that it names gets 404."""
import sys, time
from rig import *

SQL = "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY totals AS SELECT COUNT(*) AS n FROM m;"
c = Cluster({"ams": {}, "lon": dict(nodes=1, streams=()), "par": dict(nodes=1, streams=())}, SQL, ["m"], patience=5).form()
if not CONTROL:
    need(c.command("site", "suspend", "lon").returncode == 0, "no suspension")
need(c.command("nodes", "remove", "lon-1").returncode == 0, "no removal")
c.kill("lon-1")
if eventually(lambda: not c.problems("ams-1"), 15):
    verdict(0, "status has no problem")
need([code for code, _ in c.problems("ams-1")] == ["site-suspended"], "other problems")
status, resume = c.command("status"), c.command("site", "resume", "lon")
if resume.returncode == 0 and not c.problems("ams-1"):
    verdict(0, "the step cured it")
verdict(1, f"status exits {status.returncode} and says to resume lon, which is gone; `site resume lon` exits {resume.returncode}")
