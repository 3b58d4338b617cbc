#!/usr/bin/env python3
"""After `accept-loss` and the mend of a query with a LATEST table, its regional feed's old version stays for ever, and no site's log expires."""
import itertools, sys, time
from rig import *

QUERY = "QUERY tab WITH (regional_feeds = 'always') AS SELECT site, COUNT(*) AS n FROM LATEST(TABLE m, DESCRIPTOR(ts), DESCRIPTOR(k)) GROUP BY site;"
c = Cluster({"ams": dict(nodes=3), "lon": dict(nodes=3, region="uk", consoles=False)}, "CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT); CREATE " + QUERY, ["m"], patience=5, retention="60s").form()
lon, keys = c.names("lon"), itertools.count()
probes = [Probe(c, c.names(site), "p-" + site, lambda: [{"k": next(keys)}]) for site in ("ams", "lon")]
need(eventually(lambda: Console(c, "ams-1", "tab.uk").flows(5), 30), "no windows at first")
time.sleep(5)
c.kill(*lon)
if not CONTROL:
    c.wipe(*lon)
c.start(*lon)
if not CONTROL:
    need(eventually(lambda: "ingest-history-lost" in str(c.problems("ams-1")), 60), "no ingest-history-lost")
c.command("site", "suspend", "lon")
if not CONTROL:
    need(eventually(lambda: c.command("nodes", "accept-loss", "lon-1", "--force").returncode == 0, 20), "the loss was not accepted")
c.command("site", "resume", "lon")
time.sleep(20)
mended = now() // 1000
need(Console(c, "ams-1", "tab").flows(), "no windows after the resume")
expired = eventually(lambda: c.call("ams-1", f"/v1/streams/m/batches?from={mended}&to={mended}")[0] == 410 or time.sleep(2), 130)
status = c.command("status")
if not expired:
    verdict(1, f"the sound site still keeps batches of {now() // 1000 - mended} s ago, with a retention of 60 s; `braid status` exits {status.returncode}")
if status.returncode:
    verdict(1, "the logs expire, but `braid status` still has problems")
verdict(0, "the logs expire, and nothing is wrong")
