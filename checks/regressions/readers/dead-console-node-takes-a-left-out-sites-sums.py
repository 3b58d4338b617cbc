#!/usr/bin/env python3
"""One of the cluster's two console nodes dies. Three minutes later a site is suspended. A table over sums must keep that site's rows from up to a minute or two
before it went. --control: the console node stays up."""
from rig import *

SQL = """CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT);
CREATE VIEW sums AS SELECT THIS_SECOND() AS t, site, SUM(v) AS v FROM s GROUP BY site;
CREATE QUERY q AS SELECT site, COUNT(*) AS seconds, MAX(t) AS newest FROM LATEST(TABLE sums, DESCRIPTOR(t), DESCRIPTOR(site, t)) GROUP BY site;
"""
c = Cluster({"ams": {"nodes": 3, "consoles": False}, "fra": {"nodes": 3, "consoles": False}, "lon": {"nodes": 2, "streams": []}}, SQL, heap="256m").form()
probes = [Probe(c, c.at[site], f"{site}-{n}", lambda: [{"v": 1}], "s") for site in ("ams", "fra") for n in range(2)]
console = Console(c, "lon-1", "q")
need(console.flows(), "no windows came")
time.sleep(3)
if not CONTROL: c.kill("lon-2")
time.sleep(170)
need(c.command("site", "suspend", "fra", "--at", "ams-1").returncode == 0, "fra was not suspended")
after = need(eventually(lambda: next((e for e in list(console.windows) if e.get("left_out_sites")), None), 40), "no window left fra out")
before = console.windows[after["window"] - console.windows[0]["window"] - 1]
say("before:", before["rows"], "after:", after["rows"], "partial:", after.get("partial"))
had, has = (sum(row["seconds"] for row in e["rows"] if row["site"] == "fra") for e in (before, after))
need(had > 160, "fra had too few rows")
conclude(had - has > 150 and f"the table has dropped the last {had - has} of fra's {had} seconds")
