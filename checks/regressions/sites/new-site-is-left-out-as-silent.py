#!/usr/bin/env python3
"""A sound site is added, with no fault. Does a query with leave_out_after count the rows that its receipts call on time?
--control gives the query no leave_out_after."""
from rig import *
own_network()
OPTION = "" if CONTROL else "WITH (leave_out_after = '30 s')"
SQL = f"CREATE QUERY q {OPTION} AS SELECT site, COUNT(*) AS n FROM measurements GROUP BY site;"

def scenario(c):
    c.wide_area(40)
    for site in ("ams", "nyc", "tyo"): c.probe(site)
    c.watch("nyc-1", "q")
    need(c.flowing(), "no windows flow")
    c.file["sites"].append(added); c.save()
    for node in c.at["fra"]: c.start(node)
    time.sleep(32)  # The placer has now been in office for longer than leave_out_after.
    need(c.command("site", "add", "fra").returncode == 0, "the site was not added")
    c.nodes += c.at["fra"]
    c.probe("fra")
    need(eventually(lambda: any(r["site"] == "fra" for r in c.seen["nyc-1", "q"][-1]["rows"]), 60), "fra never counted")
    time.sleep(12)
    on_time = {}
    for site, batch, status, reply in list(c.receipts):
        for row in batch["rows"] if site == "fra" and status == 200 else ():
            if row["ts"] // 1000 not in reply["late_windows"]: on_time[row["ts"] // 1000] = on_time.get(row["ts"] // 1000, 0) + 1
    lacking = []
    for event in c.seen["nyc-1", "q"][:-3]:
        w, n = event["window"], sum(r["n"] for r in event["rows"] if r["site"] == "fra")
        if event.get("left_out_sites") or n != on_time.get(w, 0):
            say("window", w, "left out", event.get("left_out_sites"), "rows of fra:", n, "on time by their receipts:", on_time.get(w, 0), "late:", event["late"])
        if n < on_time.get(w, 0): lacking.append(on_time[w] - n)
    subprocess.run("grep -h 'version of q\\|Merged with .fra' *.log | sort", shell=True)
    verdict(int(bool(lacking)), f"{len(lacking)} windows lack {sum(lacking)} rows of fra whose receipts called them on time")

c = Cluster({"ams": 3, "nyc": 3, "tyo": 3, "fra": 3}, NUMBERS + SQL, places=PLACES)
added = c.file["sites"].pop(); c.save()
c.nodes = [n for n in c.nodes if n not in c.at["fra"]]
c.run(scenario)
