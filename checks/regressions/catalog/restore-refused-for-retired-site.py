#!/usr/bin/env python3
"""After a total loss, `catalog restore` restores nothing, not even the revocations, if one query reads only a site that the new cluster lacks."""
import sys, time
from rig import *

c = Cluster({"ams": {}, "syd": dict(nodes=1, region="oceania", consoles=False)}, "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT);", ["m"], patience=5).form()
leaked = c.braid("token", "--cluster", "cluster.yaml", "--role", "admin", "--name", "leaked").stdout.strip()
need(c.api("queries", "CREATE QUERY totals AS SELECT COUNT(*) AS n FROM m;")[0] == 200, "no query")
if not CONTROL:
    need(c.api("queries", "CREATE QUERY down_under AS SELECT COUNT(*) AS n FROM m WHERE site = 'syd';")[0] == 200, "no query")
need(c.api("revocations", {"token": "leaked"})[0] == 200, "no revocation")
open("backup.json", "w").write(c.braid("catalog", "backup", "--at", c.api("status")[1]["placer"]).stdout)
say("every disk is lost, and syd is not up yet, so it is left out of the file, as docs/configuration.md says")
c.stop()
c.wipe(*c.ports)
c.file["sites"].remove(c.site("syd"))
c.nodes.remove("syd-1")
c.save()
c.form()
restore = c.command("catalog", "restore", "backup.json")
time.sleep(2)
queries, answer = [q["name"] for q in c.api("queries")[1]["queries"]], c.call("ams-1", "/v1/queries", token=leaked)[0]
if "totals" not in queries or answer == 200:
    verdict(1, f"the restore exits {restore.returncode}; the queries are {queries}, and the revoked admin token gets {answer}")
verdict(0, "the other query and the revocation are restored")
