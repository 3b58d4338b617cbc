#!/usr/bin/env python3
"""While the site of the file's first node is cut off, `braid catalog backup` exits 0 with a catalog that lacks acknowledged changes."""
import sys, time
from rig import *

SQL = "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY totals AS SELECT COUNT(*) AS n FROM m;"
c = Cluster({"ams": dict(nodes=1, streams=[]), "lon": dict(nodes=3)}, SQL, ["m"], patience=5).form()
if not CONTROL:
    c.cut(["ams-1"])
time.sleep(12)
need(c.api("revocations", {"token": "leaked"}, at="lon-1")[0] == 200, "not revoked")
need(c.api("queries", "CREATE QUERY newer AS SELECT SUM(v) AS n FROM m;", at="lon-1")[0] == 200, "not created")
time.sleep(5)
done = c.command("catalog", "backup")
listed = c.command("revoke")
if done.returncode != 0:
    verdict(2 if CONTROL else 0, "the command refuses")
backup = json.loads(done.stdout)
names = [q["name"] for q in backup["queries"]]
if ("leaked" not in backup["revoked"] or "newer" not in names) and not done.stderr.strip():
    verdict(1, f"exit 0 and no warning, with the queries {names} and the revocations {backup['revoked']}")
verdict(0, "the backup is current, or says that it may not be")
