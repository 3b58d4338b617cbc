#!/usr/bin/env python3
"""A site of two nodes is retired as the manual says, and its machines are switched off. Its trio had borrowed ams-1.
From then on ok-to-stop refuses all three members of the sound site ams, ams-1 is never ready after a restart, and no command frees it.

--control gives the retired site three nodes, so that it borrows none."""
import sys, time
from rig import *

SQL = "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY totals AS SELECT COUNT(*) AS n FROM m;"
c = Cluster({"ams": dict(nodes=4), "fra": dict(nodes=3 if CONTROL else 2, consoles=False)}, SQL, ["m"], patience=5).form()
trio = c.names("ams")[:3]
Probe(c, trio, "p", lambda: [{"v": 1}], site="ams")
console = Console(c, "ams-4", "totals")
need(console.flows(), "no windows")
need(c.command("site", "suspend", "fra").returncode == 0, "not suspended")
for node in c.names("fra"):
    need(c.api(f"nodes/{node}/drain", {})[0] == 200, "not drained")
need(eventually(lambda: not any(n["replicas"] or n["member"] for n in c.api("nodes")[1]["nodes"] if n["site"] == "fra")), "fra is not empty")
c.kill(*c.names("fra"))
time.sleep(20)
need(eventually(lambda: c.api("sites/fra?force=true", method="DELETE")[0] == 200, 60, 1), "not removed")
need(console.flows(), "no windows without fra")


def may_stop(node, seconds):
    yes = eventually(lambda: c.api("ok-to-stop?nodes=" + node)[1].get("ok"), seconds)
    say("ok-to-stop", node, c.api("ok-to-stop?nodes=" + node)[1])
    return bool(yes)


refused = [node for node in trio if not may_stop(node, 10)]
c.kill("ams-1")
c.start("ams-1")
if c.ready("ams-1", seconds=40) and not refused:
    verdict(0, "every member of ams may stop, and ams-1 is ready after its restart")
for path, body, method in [("nodes/ams-1/stop-waiting?force=true", {}, None), ("nodes/ams-1/accept-loss?force=true", {}, None),
                           ("nodes/ams-1/replace?force=true", {"with": "ams-4"}, None), ("nodes/fra-1/replace?force=true", {"with": "ams-4"}, None),
                           ("nodes/fra-1?force=true", None, "DELETE"), ("nodes/ams-2/replace", {"with": "ams-4"}, None)]:
    say(path, *c.api(path, body, method, at="ams-4"))
if c.ready("ams-1", seconds=15) and all(may_stop(node, 30) for node in trio):
    verdict(0, "a command has freed ams-1")
verdict(1, f"ok-to-stop refuses {refused}; ams-1's /ready is {c.call('ams-1', '/ready')}")
