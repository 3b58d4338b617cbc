#!/usr/bin/env python3
"""A site is suspended for a while, saves 100 lost pings meanwhile, and is resumed. examples/monthly-report.sql must count them, or refuse, or
name the site. --control: no suspension."""
from rig.asking import *

c = Cluster({"ams": 3, "lon": dict(nodes=3, consoles=False)}, LANTERNET).form()
need(c.command("query", "create", HOME + "/examples/service-levels.sql", "--streams").returncode == 0, "not created")
console = Console(c, "ams-1", "service_levels")
need(console.flows(), "no windows")
for site in ("ams", "lon"):
    save(c, site, [{"target": "10.0.0.1", "rtt_us": 1000}] * 50, "measurements")
need(console.flows(), "no windows")
if not CONTROL:
    c.command("site", "suspend", "lon")
    need(eventually(lambda: console.windows[-1].get("left_out_sites"), 90), "not suspended")
receipt = save(c, "lon", [{"target": "10.0.0.1"}] * 100, "measurements")
need(console.flows(), "no windows")
if not CONTROL:
    need(c.command("site", "resume", "lon").returncode == 0, "not resumed")
    need(eventually(lambda: not console.windows[-1].get("left_out_sites"), 150), "lon never counted again")
raw = answer(c, "ams-1", "SELECT late, count(*) AS pings, count(rtt_us) AS answered FROM measurements GROUP BY late")
need(sum(row["pings"] for row in raw) == 200, f"raw history has {raw}")
status, report = ask(c, "ams-1", text_of(HOME + "/examples/monthly-report.sql"))
say("receipt:", receipt, "; raw:", raw, "; the mark:", ask(c, "ams-1", "SELECT DISTINCT window_left_out_sites FROM service_levels"))
if "lon" in str(report):
    fine(f"the answer names the site: {status} {report}")
need(status == 200, f"the report got {status} {report}")
verdict(int(sum(int(row["pings"]) for row in report) != 200), f"200 pings were saved and 50% lost; the report says {report}")
