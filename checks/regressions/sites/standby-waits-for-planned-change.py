#!/usr/bin/env python3
"""A site is lost just after another has been added. Do the standby feeds begin? --control adds no site."""
from rig import *
own_network()
SQL = """CREATE QUERY q WITH (regional_feeds = 'standby') AS SELECT k, COUNT(*) AS n
FROM HOP(TABLE measurements, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' MINUTE) GROUP BY k;"""

def scenario(c):
    for site in ("ams", "nyc", "tyo"): c.probe(site)
    c.watch("nyc-1", "q")
    need(c.flowing(), "no windows flow")
    time.sleep(8)
    if not CONTROL:
        before = c.call("ams-1", "/v1/queries/q")[1]["id"]
        c.file["sites"].append(added); c.save()
        need(c.command("site", "add", "fra").returncode == 0, "the site was not added")
        for node in c.at["fra"]: c.start(node)
        c.nodes += c.at["fra"]
        need(c.ready(*c.at["fra"]), "the new site is not ready")
        need(eventually(lambda: c.call("ams-1", "/v1/queries/q")[1]["id"] != before, 60), "the site was not admitted")
        c.probe("fra")
    need(c.flowing(), "no windows flow")
    c.cut(c.at["tyo"]); lost = now()
    say("tyo is cut off; q is", {k: v for k, v in c.call("ams-1", "/v1/queries/q")[1].items() if "window" in k}, "at window", lost // 1000)
    c.watch("nyc-2", "q.america")
    need(eventually(lambda: c.statuses.get(("nyc-1", "q"), {}).get("stale"), 10), "q is not stale")
    eventually(lambda: c.seen["nyc-2", "q.america"], 20)
    say("q:", c.statuses.get(("nyc-1", "q")), "the feed:", c.statuses.get(("nyc-2", "q.america")), c.call("nyc-2", "/v1/queries/q")[1]["regional_feeds"])
    need(eventually(lambda: c.seen["nyc-2", "q.america"], 120), "the feed never began")
    first = c.seen["nyc-2", "q.america"][0]
    seconds = (first["got"] - lost) / 1000
    verdict(int(seconds > 20), f"q.america gave its first window, {first['window']}, {seconds:.1f} s after tyo was lost")

c = Cluster({"ams": 3, "nyc": 3, "tyo": 3, "fra": 3}, NUMBERS + SQL, places=PLACES)
added = c.file["sites"].pop(); c.save()
c.nodes = [n for n in c.nodes if n not in c.at["fra"]]
c.run(scenario)
