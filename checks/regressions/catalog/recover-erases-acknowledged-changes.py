#!/usr/bin/env python3
"""A site is away while a token is revoked and a query is created. Most catalog members then die for good, and the site comes back.
`braid catalog recover`, typed as in the runbook, erases both changes from every node. --control leaves the site's absence out."""
import os, sys, time
from rig import *

SQL = """CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT, v BIGINT);
CREATE QUERY counts AS SELECT k, COUNT(*) AS n, SUM(v) AS s FROM m GROUP BY k;"""


def test(c):
    c.form()
    need(eventually(c.placer), "no placer")
    page = c.status("lon-1")
    members, placer = page["members"], page["placer"]
    say("members", members, "placer", placer)
    need("ams-1" not in members, "ams-1 is a member")
    leaked = {"Authorization": "Bearer " + c.braid("token", "--role", "read", "--name", "leaked").stdout.strip()}
    lets_in = lambda: {n: c.call(n, "/v1/queries", headers=leaked)[0] for n in c.processes}
    need(set(lets_in().values()) == {200}, "the token doesn't work")
    if not CONTROL:
        c.pause("ams-1")
        say("ams is away")
    time.sleep(12)
    others = [n for n in c.nodes if n != "ams-1"]
    for path, body in (("revocations", {"token": "leaked"}), ("queries", "CREATE QUERY total AS SELECT COUNT(*) AS n FROM m;")):
        status, reply = c.api(path, body, at=others)
        say("POST", path, status, str(reply)[:90])
        need(status == 200, "a change was refused")
    time.sleep(5)
    dead = [placer, *[m for m in members if m != placer][:len(members) // 2]]
    for node in dead:
        c.kill(node)
    say("killed", dead, "for good")
    time.sleep(3)
    c.resume("ams-1")
    say("ams is back")
    time.sleep(20)
    say("before the recovery, the revoked token gets", lets_in())
    heirs = [next(n for n in c.at[site] if n in c.processes) for site in ("lon", "nyc", "syd")]
    done = c.braid("catalog", "recover", *heirs, "--force")
    say("braid catalog recover", *heirs, "--force:", done.returncode, (done.stdout + done.stderr).strip())
    if done.returncode != 0:
        done = c.braid("catalog", "recover", *heirs, "--force", "--at", heirs[0])
        say("again, at", heirs[0], done.returncode, (done.stdout + done.stderr).strip())
    need(done.returncode == 0 and eventually(lambda: c.placer("lon-1"), 60), "the catalog was not recovered")
    time.sleep(5)
    answers = lets_in()
    has_query = {n: c.call(n, "/v1/queries/total")[0] for n in c.processes}
    say("after it, the revoked token gets", answers)
    say("and GET /v1/queries/total gets", has_query)
    if 200 in answers.values() or 404 in has_query.values():
        return "an acknowledged revocation and query, which five running nodes held, are gone after the recovery"


conclude(test(Cluster({"ams": dict(nodes=1, region="europe", streams=[]), "lon": dict(nodes=3, region="europe", streams=["m"]), "nyc": dict(nodes=2, region="america", streams=[]), "syd": dict(nodes=2, region="oceania", streams=[]),
                     "tyo": dict(nodes=1, region="asia", streams=[]), "sao": dict(nodes=1, region="south", streams=[])}, SQL, patience=5)))
