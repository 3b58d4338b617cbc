#!/usr/bin/env python3
"""With two console nodes, one of them dead, no batch in the cluster ever expires, and a shorter retention frees nothing."""
import sys, time
from rig import *

SQL = "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY totals AS SELECT COUNT(*) AS n FROM m;"
c = Cluster({"ams": dict(consoles=False), "lon": dict(nodes=2, streams=())}, SQL, ["m"], patience=5, retention="60s").form()
probe = Probe(c, ["ams-1", "ams-2", "ams-3"], "p", lambda: [{"v": 1}], period=0.4)
console = Console(c, "lon-1", "totals")
need(console.flows(), "no windows")
if not CONTROL:
    c.kill("lon-2")
window = now() // 1000 + 3
export = lambda: c.call("ams-1", f"/v1/streams/m/batches?from={window}&to={window}")[0]
time.sleep(60)
if eventually(lambda: export() == 410, 100):
    verdict(0, f"the window expired after {now() // 1000 - window} s")
need(console.flows() and export() == 200, "the cluster does not work")
verdict(1, f"with a retention of 60 s, a window's batches are still kept after {now() // 1000 - window} s, though the query is live; problems: {c.problems('ams-1')}")
