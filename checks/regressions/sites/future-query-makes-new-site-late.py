#!/usr/bin/env python3
"""A query is created to start in 50 minutes, and then a site is added. When do its rows count? --control starts the query now."""
from rig import *
own_network()

def scenario(c):
    c.probe("ams"); c.watch("ams-1", "q")
    need(c.flowing(), "no windows flow")
    start = [] if CONTROL else ["--from", str(now() // 1000 + 3000)]
    need(c.command("query", "create", "-", *start, text="CREATE QUERY later AS SELECT MAX(x) AS x FROM measurements;").returncode == 0, "no query")
    c.file["sites"].append(added); c.save()
    need(c.command("site", "add", "fra").returncode == 0, "fra was not added")
    for node in c.at["fra"]: c.start(node)
    c.probe("fra")
    receipts = lambda: [r[3] for r in c.receipts if r[0] == "fra" and r[2] == 200]
    need(eventually(receipts, 60), "fra saved nothing")
    if eventually(lambda: any(r["site"] == "fra" for r in c.seen["ams-1", "q"][-1]["rows"]), 25): verdict(0, "fra's rows count")
    c.command("status")
    last = receipts()[-1]
    verdict(1, f"{sum(bool(r['late_windows']) for r in receipts())} of fra's {len(receipts())} batches are late, and it opens in {(last['open_from'] - now()) // 1000} s: {last}")

c = Cluster({"ams": 3, "fra": 3}, NUMBERS + "CREATE QUERY q AS SELECT site, COUNT(*) AS n FROM measurements GROUP BY site;", places=PLACES)
added = c.file["sites"].pop(); c.save()
c.nodes = c.at["ams"]
c.run(scenario)
