#!/usr/bin/env python3
"""A probe is held, a site is cut off, and a console's node stands still, and is then restarted. `braid incidents` must list the spells that its console saw,
with their worst delays to within 0.7 s, and no others. A query that waits for late rows, one that starts in the past, and one that is dropped must add none."""
from rig import *
from rig.wide import WideCluster

c = WideCluster({"ams": 3, "nyc": 3}, TOTALS + "CREATE QUERY patient WITH (allowed_lateness = '4 s') AS SELECT SUM(v) AS v FROM s;").form()
probes = {site: Probe(c, c.at[site], site, lambda: [{"v": 1}], "s") for site in c.at}
time.sleep(15)
began, console, spells = now(), c.watch("ams-1", "q"), []
c.must("queries?from=-10", "CREATE QUERY past AS SELECT MAX(v) AS v FROM s;"), time.sleep(8), c.must("queries/past", method="DELETE")
hold = lambda held: lambda: setattr(probes["nyc"], "held", held)
for name, do, undo in [("held", hold(True), hold(False)), ("cut", lambda: c.cut(c.at["nyc"]), c.heal), ("paused", lambda: c.pause("ams-1"), lambda: c.resume("ams-1"))]:
    time.sleep(8), say("FAULT", name), do(), time.sleep(6), undo(), time.sleep(9)
time.sleep(8)
for event in list(console.windows):
    if (delay := event["got"] - 1000 * (event["window"] + 1)) > 2000:
        if not spells or event["got"] - delay + 2000 - spells[-1]["until"] >= 10_000:
            spells.append({"from": event["got"] - delay + 2000, "worst": 0})
        spells[-1].update(until=event["got"], worst=max(delay, spells[-1]["worst"]))
ended = now()
c.kill("ams-1"), c.start("ams-1"), c.ready("ams-1"), c.command("incidents", "--at", "ams-1")
listed = [spell for spell in c.api("incidents", at="ams-1")[1]["incidents"][::-1] if began < spell["until_ms"] and spell["from_ms"] < ended]
agrees = len(listed) == len(spells) and all(abs(a["from"] - b["from_ms"]) <= 1000 and abs(a["worst"] - b["worst"]["delay_ms"]) < 700 for a, b in zip(spells, listed))
say("the console saw", spells)
conclude(not agrees and f"the node lists {listed}")
