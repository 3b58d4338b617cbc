#!/usr/bin/env python3
"""A site is retired and switched off as the manual says. When even its last batch would have expired, a question about the last ten seconds must
get an answer, or the operator must be able to remove the site. --control: the retired site is left running."""
from rig.asking import *

c = Cluster({"ams": 3, "lon": dict(nodes=3, consoles=False)}, TOTALS, retention="1m").form()
lon = c.names("lon")
Probe(c, c.names("ams"), "p", lambda: [{"v": 1}], "s")
QUESTION = "SELECT count(*) AS n FROM s WHERE ts > now() - INTERVAL '10 seconds'"
answer(c, "ams-1", QUESTION)
need(c.command("site", "suspend", "lon").returncode == 0, "not suspended")
for node in lon:
    c.command("nodes", "drain", node)
time.sleep(15)
if not CONTROL:
    c.kill(*lon)
time.sleep(75)
need(Console(c, "ams-1", "q").flows(), "no windows")
status, rows = ask(c, "ams-1", QUESTION)
if status != 200:
    c.command("site", "remove", "lon", "--force", "--at", "ams-1")
    for node in lon:
        c.command("nodes", "remove", node, "--force", "--at", "ams-1")
    status, rows = ask(c, "ams-1", QUESTION)
need(status in (200, 503), f"{status} {rows}")
verdict(int(status != 200), f"a question about the last ten seconds gets {status} {rows}")
