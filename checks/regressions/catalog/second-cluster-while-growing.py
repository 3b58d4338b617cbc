#!/usr/bin/env python3
"""New nodes that are started before `braid nodes add` form a second cluster beside the running one, which is in full reach."""
import sys, time
from rig import *

SQL = "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY totals AS SELECT COUNT(*) AS n FROM m;"
c = Cluster({"ams": dict(nodes=3)}, SQL, ["m"], patience=5).form()
leaked = c.braid("token", "--cluster", "cluster.yaml", "--role", "admin", "--name", "leaked").stdout.strip()
need(c.command("revoke", "leaked").returncode == 0, "no revocation")
probes = [Probe(c, ["ams-1", "ams-2", "ams-3"], f"p{i}", lambda: [{"v": 1}]) for i in range(2)]
new = [f"ams-{k}" for k in range(4, 8)]
for name in new:
    c.add_node("ams", name)
c.save()


def add():
    for name in new:
        need(c.command("nodes", "add", name, "--at", "ams-1").returncode == 0, "not added")


if CONTROL:
    add()
c.start(*new)
need(eventually(lambda: all(c.call(n, "/ready")[0] for n in new)), "the new nodes did not start")
c.ready(*new, seconds=30)
say("ready:", {n: c.call(n, "/ready") for n in new})
if not CONTROL:
    add()
time.sleep(20)
c.command("status", "--at", "ams-1")
ready = [n for n in new if c.call(n, "/ready")[0] == 200]
let_in = [n for n in new if c.call(n, "/v1/queries", token=leaked)[0] == 200]
console = Console(c, "ams-7", "totals")
flows = console.flows(15)
say("ready:", ready, "; let the revoked token in:", let_in, "; windows flow at ams-7:", bool(flows))
if let_in:
    verdict(1, f"{let_in} formed a cluster of their own: after `nodes add`, {len(ready)} are ready, they accept a revoked admin token, and windows {'flow' if flows else 'do not flow'} there")
need(flows, "no windows at the new node")
verdict(0, "the new nodes joined the running cluster")
