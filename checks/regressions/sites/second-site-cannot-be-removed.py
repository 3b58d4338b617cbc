#!/usr/bin/env python3
"""In a cluster of two sites, the drain of the second site's last node never ends, so it can't be removed, and `status` says that nothing is wrong. The control has a third site."""
import sys, time
from rig import *

SQL = "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY totals AS SELECT COUNT(*) AS n FROM m;"
c = Cluster({"ams": {}, **{name: dict(nodes=1, streams=()) for name in ["lon"] + ["par"] * CONTROL}}, SQL, ["m"], patience=5).form()
need(Console(c, "ams-1", "totals").flows(), "no windows")
removal = c.command("nodes", "remove", "lon-1", timeout=60)
if removal.returncode == 0:
    verdict(0, "lon-1 is removed")
c.command("nodes", "list")
need(removal.returncode == 124, "the removal was refused, with a reason")
verdict(1, f"the drain has not ended after 60 s; moves under way: {c.api('status')[1]['moves']}, problems: {c.problems()}; DELETE gets {c.api('nodes/lon-1', method='DELETE')}")
