#!/usr/bin/env python3
"""A site is down while the other nodes move to new addresses, one by one. It never rejoins, though its cluster file is current, and lets revoked tokens in.

--control leaves one node at its address."""
import sys, time
from rig import *

SQL = "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY totals AS SELECT COUNT(*) AS n FROM m;"
c = Cluster({"ams": dict(nodes=3), "nyc": dict(nodes=2, streams=[])}, SQL, ["m"], patience=5).form()
leaked = c.braid("token", "--cluster", "cluster.yaml", "--role", "admin", "--name", "leaked").stdout.strip()
c.kill("nyc-1", "nyc-2")
need(eventually(lambda: (c.api("status", at="ams-1")[1].get("members") or ["nyc"]) and "nyc" not in str(c.api("status", at="ams-1")[1]["members"]), 60), "the seats did not move")
for k, node in enumerate(c.site("ams")["nodes"][:2 if CONTROL else 3]):
    name, other = node["name"], f"ams-{(k + 1) % 3 + 1}"
    need(eventually(lambda: len(c.api("status", at=other)[1].get("members", [])) == 3, 30), "too few members")
    time.sleep(4)
    c.kill(name)
    node.update(c.new_address(name))
    c.save()
    need(eventually(lambda: c.command("nodes", "add", name, "--at", other).returncode == 0, 60), "the address was not changed")
    c.form(name)
need(c.api("revocations", {"token": "leaked"}, at="ams-1")[0] == 200, "not revoked")
c.start("nyc-1", "nyc-2")
c.ready("nyc-1", "nyc-2", seconds=20)
flows = Console(c, "nyc-1", "totals").flows(35)
ready, let_in = c.call("nyc-1", "/ready")[0], c.call("nyc-1", "/v1/queries", token=leaked)[0]
c.command("status", "--at", "ams-1")
if not flows:
    need(Console(c, "ams-1", "totals").flows(10), "no windows at ams either")
    verdict(1, f"nyc gets no windows; its /ready is {ready}, and a revoked token gets {let_in}")
verdict(0, f"nyc rejoined, and a revoked token gets {let_in}")
