#!/usr/bin/env python3
"""The machine of the file's first node is swapped for one at another address, as the manual says. Every change then fails, `nodes add` too.

--control swaps the second node."""
import sys, time
from rig import *

c = Cluster({"ams": dict(nodes=3)}, "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY totals AS SELECT COUNT(*) AS n FROM m;", ["m"], patience=5).form()
name = "ams-2" if CONTROL else "ams-1"
c.kill(name)
c.wipe(name)
next(n for n in c.site("ams")["nodes"] if n["name"] == name).update(c.new_address(name))
c.save()
c.start(name)
need(eventually(lambda: c.call(name, "/ready")[0]), "it did not start")
need(c.api("revocations", {"token": "other"}, at="ams-3")[0] == 200, "the cluster takes no changes")
time.sleep(5)
tries = [c.command("nodes", "add", name).returncode for _ in range(2)] + [c.command("revoke", "leaked").returncode]
if 0 not in tries:
    need(c.command("nodes", "add", name, "--at", "ams-3").returncode == 0 and c.ready(name, seconds=30), "it did not join even with --at")
    verdict(1, "`nodes add` and `revoke` exit 2 every time, though the cluster takes changes")
need(c.ready(name, seconds=30), "it did not join")
verdict(0, "the new machine joined")
