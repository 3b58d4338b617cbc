#!/usr/bin/env python3
"""Once a cluster has gone from five sites to four, no catalog member is ever replaced again: neither a dead one nor a drained one."""
import sys, time
from rig import *

SQL = "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY totals AS SELECT COUNT(*) AS n FROM m;"
c = Cluster({"ams": dict(nodes=3), **{name: dict(nodes=1, streams=()) for name in ("ber", "cph", "dub", "edi")}}, SQL, ["m"], patience=5).form()


def members():
    status, page = c.api("nodes", at="ams-1")
    return sorted(n["name"] for n in page["nodes"] if n["member"]) if status == 200 and page["view"] == "cluster" else None


say("members:", need(eventually(members), "no placer"))
if not CONTROL:
    say("the console site edi is closed, as the manual says")
    need(c.command("nodes", "remove", "edi-1", "--at", "ams-1").returncode == 0, "no removal")
    c.kill("edi-1")
need(eventually(lambda: not c.problems("ams-1")), "the cluster did not settle")
say("members:", members())
dead = next(name for name in ("dub-1", "cph-1", "ber-1") if name in members())
say(dead, "dies; a node that is no member is running")
c.kill(dead)
if eventually(lambda: dead not in (members() or [dead]), 75):
    verdict(0, f"{dead} lost its seat; the members are {members()}")
need(members(), "no placer")
need(c.api(f"nodes/{dead}/drain", {}, at="ams-1")[0] == 200, "the drain was refused")
drained = eventually(lambda: dead not in (members() or [dead]), 20)
removal = c.api(f"nodes/{dead}", method="DELETE", at="ams-1")
c.command("nodes", "list", "--at", "ams-1")
verdict(1, f"{dead} is still a catalog member 75 s after its death" + ("" if drained else f", and 20 s after a drain; its removal gets {removal}"))
