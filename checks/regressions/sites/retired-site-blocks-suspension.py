#!/usr/bin/env python3
"""A console site was retired and switched off over a minute ago. Then the site that holds the placer is cut off. The new placer takes the
retired nodes for freshly silent, so `leave_out_after` never frees its query and `site suspend` is refused for as long as the cut lasts.

--control cuts off a site that doesn't hold the placer. --no-retired leaves the retired site out. Needs a network namespace of its own, and nft."""
import sys, time
from rig import *

need(subprocess.run("ip -o link | grep -v ': lo:' | grep -q 'state UP'", shell=True).returncode, "run this under `unshare --net`")
SQL = """CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT);
CREATE QUERY totals AS SELECT site, COUNT(*) AS n FROM m GROUP BY site;
CREATE QUERY hardy WITH (leave_out_after = '5 s') AS SELECT v, COUNT(*) AS n FROM m GROUP BY v;"""
LIVE, RETIRED = ["ams", "nyc", "syd"], "--no-retired" not in sys.argv
sites = {name: dict(nodes=3, region=name) for name in LIVE}
if RETIRED:
    sites["old"] = dict(nodes=int(os.environ.get("OLD_NODES", 1)), region="ams")
c = Cluster(sites, SQL, ["m"], patience=5).form()
for site in LIVE:
    Probe(c, c.names(site), site, lambda: [{"v": 1}], site=site)
need(Console(c, "ams-1", "totals").flows(), "no windows")
if RETIRED:
    need(c.command("site", "suspend", "old").returncode == 0, "not suspended")
    for node in c.names("old"):
        need(c.api(f"nodes/{node}/drain", {})[0] == 200, "not drained")
    need(eventually(lambda: not any(n["replicas"] or n["member"] for n in c.api("nodes")[1]["nodes"] if n["site"] == "old")), "old is not empty")
    c.kill(*c.names("old"))
placer = c.api("status", at="ams-1")[1]["placer"]
time.sleep(85)
page = c.api("status", at="ams-1")[1]
need(page["placer"] == placer, "the placer changed too early")
lost = next(site for site in LIVE if placer.startswith(site) != CONTROL)
at = next(site for site in LIVE if site != lost) + "-1"
hardy, totals = Console(c, at, "hardy"), Console(c, at, "totals")
need(hardy.flows() and totals.flows(), "no windows before the cut")
say("the placer is", placer, "of", page["members"], "; cutting off", lost)
c.cut(c.names(lost))
time.sleep(5)
freed = hardy.flows(75)
say("leave_out_after:", hardy.windows[-1], hardy.status)
need(c.api("status", at=at)[1]["view"] == "cluster", "no placer")
order = c.command("site", "suspend", lost, "--at", at)
if freed and order.returncode == 0 and totals.flows(30):
    verdict(0, f"both queries went on without {lost}")
verdict(1, f"80 s after the cut, leave_out_after = '5 s' has {'' if freed else 'not '}freed its query, and `site suspend` says: {(order.stdout + order.stderr).strip()}")
