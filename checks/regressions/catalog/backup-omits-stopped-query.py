#!/usr/bin/env python3
"""`braid catalog backup` silently leaves out a query that is stopped, although the catalog has it and `query list` shows it."""
import sys, time
from rig import *

c = Cluster({"ams": {}}, "CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT, v BIGINT);", ["m"], patience=5).form()
need(c.api("queries", "CREATE QUERY pairs AS SELECT COUNT(*) AS n FROM m a FULL JOIN m b ON a.k = b.k AND a.v <= b.v;")[0] == 200, "no query")
need(Console(c, "ams-1", "pairs").flows(), "no windows")
if not CONTROL:
    say("one burst of rows stops the query")
    need(c.api("streams/m/batches", {"source": "burst", "rows": [{"k": 1, "v": v} for v in range(16000)]})[0] == 200, "no receipt")
    need(eventually(lambda: c.api("queries/pairs")[1]["state"] == "stopped", 120), "the query was not stopped")
need("pairs" in c.command("query", "list").stdout, "the query is not listed")
backup = c.command("catalog", "backup")
if backup.returncode == 0 and "pairs" not in backup.stdout + backup.stderr:
    verdict(1, "the backup exits 0, and has neither the SQL of the stopped query nor a word about it")
verdict(0, "the backup has the query")
