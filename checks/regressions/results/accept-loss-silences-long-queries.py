#!/usr/bin/env python3
"""After the runbook's steps for a trio that has lost its disks, a query that looks back over two minutes gives no windows, and is called live."""
import sys, time
from rig import *

SQL = """CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT);
CREATE QUERY totals AS SELECT site, COUNT(*) AS n FROM m GROUP BY site;
CREATE QUERY hourly AS SELECT site, COUNT(*) AS n FROM HOP(TABLE m, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' HOUR) GROUP BY site;"""
c = Cluster({"ams": dict(nodes=3), "lon": dict(nodes=3, consoles=False)}, SQL, ["m"], patience=5).form()
lon = c.names("lon")
probes = [Probe(c, c.names(site), "p-" + site, lambda: [{"v": 1}]) for site in ("ams", "lon")]
totals, hourly = Console(c, "ams-1", "totals"), Console(c, "ams-1", "hourly")
need(hourly.flows(), "no windows at first")
time.sleep(5)

c.kill(*lon)
if not CONTROL:
    c.wipe(*lon)
c.start(*lon)
if not CONTROL:
    need(eventually(lambda: "ingest-history-lost" in str(c.problems("ams-1")), 60), "no ingest-history-lost")
need(c.command("site", "suspend", "lon", "--at", "ams-1").returncode == 0, "not suspended")
if not CONTROL:
    need(eventually(lambda: c.command("nodes", "accept-loss", "lon-1", "--force", "--at", "ams-1").returncode == 0, 20), "the loss was not accepted")
need(c.command("site", "resume", "lon", "--at", "ams-1").returncode == 0, "not resumed")
need(hourly.flows(), "no windows after the resume")

# A site that has lost the query's history may stay left out for the whole hour.
back = eventually(lambda: hourly.end or hourly.windows[-1].get("left_out_sites") is None, 170)
need(back or not CONTROL, "lon never counted again")
time.sleep(8)
need(totals.flows(10), "the other query doesn't flow")
fresh = Console(c, "ams-2", "hourly")
flows = fresh.flows(6)
status = c.command("status", "--at", "ams-1")
earlier = c.request("ams-2", f"/v1/queries/hourly/windows?from={hourly.windows[0]['window']}").status
say("last window:", hourly.last(), "; end:", hourly.end, "; a new console's status:", fresh.status, "; its first window again:", earlier)
if hourly.end and not flows:
    verdict(1, f"hourly skips {hourly.end['oldest_window'] - hourly.last() - 1} windows, most of them still to come; its earlier windows get {earlier}; "
               f"a new console gets nothing, with stale={(fresh.status or {}).get('stale')}; `braid status` exits {status.returncode}")
need(flows, "no windows, and no end")
if earlier != 200:
    verdict(1, f"its earlier windows get {earlier}")
verdict(0, "the query goes on with no gap")
