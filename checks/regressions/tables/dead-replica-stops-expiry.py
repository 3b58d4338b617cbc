#!/usr/bin/env python3
"""One of two sites is lost and suspended. A checkpointed table reads only the other, and has a replica at the lost one.

--control makes the table a plain one, which the trio keeps."""
import sys, time
from rig import *
from rig.mixed import *

table = text("reg").replace("FROM m GROUP", "FROM m WHERE site = 'ams' GROUP")
if CONTROL:
    table = "CREATE QUERY reg AS WITH r AS (SELECT * FROM m WHERE site = 'ams') SELECT COUNT(*) AS n FROM LATEST(TABLE r, DESCRIPTOR(ts), DESCRIPTOR(k));"
c = Cluster({"ams": dict(nodes=3), "nyc": dict(nodes=1, region="america", consoles=False)}, HEAD + text("cnt") + table, ["m"], patience=5, retention="60s").form()
probes(c, ["ams"])
consoles = [Console(c, "ams-1", q) for q in ("cnt", "reg")]
need(all(x.flows() for x in consoles), "no windows")
lost = now() // 1000
c.kill("nyc-1")
time.sleep(8)
need(c.command("site", "suspend", "nyc").returncode == 0, "not suspended")
export = lambda: c.call("ams-1", f"/v1/streams/m/batches?from={lost}&to={lost}")[0]
gone = eventually(lambda: export() == 410 or time.sleep(2), lost + 165 - time.time())
need(all(x.flows(10) for x in consoles), "the queries are not live")
say(c.problems())
if gone:
    verdict(0, f"the batches from the time of the loss had expired after {now() // 1000 - lost} s")
need(export() == 200, "no export")
verdict(1, f"every query is live, and ams still keeps batches that are {now() // 1000 - lost} s old, with a retention of 60 s")
