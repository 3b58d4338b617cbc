#!/usr/bin/env python3
"""`braid site add` switches the consoles on at one site and off at the only other, and the kept windows of a query's earlier version are lost for good.
With --swap, the two console nodes get empty disks in turn instead, each after a yes from `ok-to-stop`. The control waits 30 s between the steps."""
import sys, time
from rig import *

SQL = "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY totals AS SELECT COUNT(*) AS n FROM m;"
SITE = "--swap" not in sys.argv
c = Cluster({"ams": dict(nodes=3, consoles=False), "lon": dict(nodes=2, streams=())}, SQL, ["m"], patience=5).form()
first = now() // 1000 + 2
probes = [Probe(c, ["ams-1", "ams-2", "ams-3"], f"p{i}", lambda: [{"v": 1}]) for i in range(2)]
before = Console(c, "lon-1", "totals", first)
need(eventually(lambda: len(before.windows) >= 10), "no windows")
need(c.command("query", "create", "-", text="CREATE OR REPLACE QUERY totals AS SELECT COUNT(*) AS n, SUM(v) AS s FROM m;").returncode == 0, "no replacement")
time.sleep(30)
need(before.flows() and eventually(lambda: not c.problems("ams-1")), "the cluster did not settle")
before.stopping = True
if SITE:
    for site, consoles in ("ams", True), ("lon", False):
        c.site(site)["consoles"] = consoles
        c.save()
        # What `braid site add` sends. A refusal for want of a copy is right, so the first moment of a yes is what is tested.
        deadline = time.time() + 90
        while (answer := c.api("sites", c.site(site), at="ams-1"))[0] == 409 and "copied" in str(answer[1]):
            if time.time() > deadline:
                verdict(1, f"the consoles still can't be switched off after 90 s: {answer}")
            time.sleep(0.1)
        need(answer[0] == 200, f"the change was refused: {answer}")
        if CONTROL:
            time.sleep(30)
    reader = "ams-1"
else:
    # A node begins to copy within 10 s, and this history is tiny, so there are several turns.
    for node in ("lon-1", "lon-2") * (1 if CONTROL else 2):
        need(eventually(lambda: c.api("ok-to-stop?nodes=" + node, at="ams-1")[1].get("ok")), "no yes")
        say("ok-to-stop says yes to", node)
        c.kill(node)
        c.wipe(node)
        c.start(node)
        need(c.ready(node), "not ready")
        if CONTROL:
            time.sleep(30)
    reader = "lon-1"
time.sleep(15)
after = Console(c, reader, "totals", first)
eventually(lambda: after.refusal and after.refusal[0] == 410 or after.last() >= before.last(), 60)
say("refusal:", after.refusal, "; end:", after.end, "; problems:", c.problems("ams-1"))
if after.last() < before.last():
    verdict(1, f"window {first}, {now() // 1000 - first} s old with a retention of 24 h, can't be read any more: {after.refusal or after.end}")
need([w["rows"] for w in after.windows[:len(before.windows)]] == [w["rows"] for w in before.windows], "the windows differ")
verdict(0, "all kept windows are still served")
