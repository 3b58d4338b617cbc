#!/usr/bin/env python3
"""Europe's only site is retired (suspended, then switched off), and a new European site is added. Does that one open?
The query has regional_feeds = 'always'; --filter has a query with WHERE region = 'europe' instead; --control has neither."""
from rig import *
own_network()
FILTER = "--filter" in sys.argv
SQL = "CREATE QUERY q " + "WITH (regional_feeds = 'always') " * (not CONTROL and not FILTER) + "AS SELECT k, COUNT(*) AS n FROM measurements GROUP BY k;"
SQL += "CREATE QUERY eu AS SELECT k, COUNT(*) AS n FROM measurements WHERE region = 'europe' GROUP BY k;" * (FILTER and not CONTROL)

def scenario(c):
    for site in ("ams", "nyc", "tyo"): c.probe(site)
    c.watch("nyc-1", "q")
    need(c.flowing(), "no windows flow")
    need("Suspended ams" in c.command("site", "suspend", "ams").stdout, "ams was not suspended")
    need(eventually(lambda: c.seen["nyc-1", "q"][-1].get("left_out_sites"), 30), "q still counts ams")
    c.quiet.add("ams")
    for node in c.at["ams"]: c.kill(node)
    time.sleep(15)
    c.file["sites"].append(added); c.save()
    need(c.command("site", "add", "fra", "--at", "nyc-1").returncode == 0, "fra was not added")
    for node in c.at["fra"]: c.start(node)
    c.probe("fra")
    began, saved = time.time(), lambda: [r for r in c.receipts if r[0] == "fra" and r[2] == 200]
    if eventually(saved, 75): verdict(0, f"fra saved its first batch after {time.time() - began:.0f} s")
    need(c.ready(*c.at["fra"], seconds=5) and c.flowing(5), "fra's nodes are not ready, or q is held up")
    c.command("status", "--at", "nyc-1")
    subprocess.run("grep -h 'did not confirm' *.log | sort", shell=True)
    answer = c.call("fra-1", "/v1/streams/measurements/batches", {"source": "hand", "rows": [{"k": 1}]})
    verdict(1, f"fra's nodes are ready, but it has saved nothing in 75 s, and answers {answer}")

c = Cluster({"ams": 3, "nyc": 3, "tyo": 3, "fra": 3}, NUMBERS + SQL, places=PLACES)
added = c.file["sites"].pop(); c.save()
c.nodes = [n for n in c.nodes if n not in c.at["fra"]]
c.run(scenario)
