#!/usr/bin/env python3
"""`catalog recover` builds on the catalog of whichever node is asked, even if the new members hold a newer one."""
import sys, time
from rig import *

SQL = "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY top AS SELECT MAX(v) AS v FROM m;"
c = Cluster({"akl": dict(nodes=1, streams=[], consoles=False), "ams": dict(nodes=4), "fra": dict(nodes=1, streams=[], consoles=False),
             "lon": dict(nodes=1, streams=[], consoles=False), "mad": dict(nodes=1, streams=[], consoles=False),
             "par": dict(nodes=1, streams=[], consoles=False)}, SQL, ["m"], patience=5)
c.site("akl")["location"] = [-36.8, 174.7]
c.save()
c.form()
status = c.api("status")[1]
members, placer = status["members"], status["placer"]
say("members:", members, "placer:", placer)
need("akl-1" not in members and not {"ams-1", "ams-2", "ams-3"} & set(members), "the members are not where this script needs them")
probe = Probe(c, ["ams-1", "ams-2", "ams-3"], "p", lambda: [{"v": 5}])
console = Console(c, "ams-1", "top")
need(console.flows(), "no windows")
leaked = c.braid("token", "--cluster", "cluster.yaml", "--role", "admin", "--name", "leaked").stdout.strip()
if not CONTROL:
    say("akl, a small site with one node, is out of reach for a while")
    c.processes["akl-1"].send_signal(signal.SIGSTOP)
time.sleep(12)
need(c.command("revoke", "leaked", "--at", "ams-1").returncode == 0, "the revocation failed")
need(c.command("query", "create", "-", "--at", "ams-1", text="CREATE OR REPLACE QUERY top AS SELECT MAX(v) * 100 AS v FROM m;").returncode == 0, "no replacement")
need(eventually(lambda: console.windows[-1]["rows"] == [{"v": 500}]), "the new version gave no window")
time.sleep(8)
need(c.call("ams-1", "/v1/queries", token=leaked)[0] == 401, "the token is not refused")
shown = {w["window"]: w["rows"] for w in console.windows}
status = c.api("status", at="ams-1")[1]
dead = [status["placer"], *[m for m in status["members"] if m != status["placer"]][:len(members) // 2]]
say(*dead, "are gone for good, and akl is back")
c.kill(*dead)
c.processes["akl-1"].send_signal(signal.SIGCONT)
time.sleep(20)
say("versions:", {n: c.call(n, "/v1/catalog")[1]["version"] for n in c.processes})
c.command("status")
done = c.command("catalog", "recover", "ams-1", "ams-2", "ams-3", "--force")
if done.returncode:
    verdict(2 if CONTROL else 0, "the recovery was refused")
need(eventually(lambda: c.api("status", at="ams-1")[1]["view"] == "cluster"), "no placer after the recovery")
time.sleep(10)
bugs = []
if c.call("ams-1", "/v1/queries", token=leaked)[0] == 200:
    bugs.append("the revoked admin token works again")
if "100" not in c.api("queries/top", at="ams-1")[1]["sql"]:
    bugs.append("the confirmed replacement of the query is undone")
again = Console(c, "ams-2", "top", min(shown))
eventually(lambda: again.last() >= max(shown), 30)
changed = [(w["window"], shown[w["window"]], w["rows"]) for w in again.windows if shown.get(w["window"], w["rows"]) != w["rows"]]
if changed:
    bugs.append(f"{len(changed)} windows that consoles had been shown now have other rows, such as {changed[0]}")
if bugs:
    verdict(1, "; ".join(bugs))
need(console.flows(), "windows don't flow")
verdict(0, "the recovered catalog has every confirmed change")
