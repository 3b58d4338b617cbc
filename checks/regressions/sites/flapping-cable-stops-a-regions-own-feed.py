#!/usr/bin/env python3
"""A region of two sites with regional_feeds = 'always' is cut off for 35 s. Its cable then works for a second or so, until one new version of the catalog has crossed it,
and fails again. Nothing fails inside the region, so its consoles must get its own feed throughout. --control: the cable stays cut."""
from rig import *

own_network()
SQL = "CREATE STREAM m (ts TIMESTAMP NOT NULL);\nCREATE QUERY q WITH (regional_feeds = 'always') AS SELECT site, COUNT(*) AS n FROM m GROUP BY site;\n"
c = Cluster({"ams": 3, "nyc": {"nodes": 2, "streams": []}, "tyo": 3, "bom": 3}, SQL, places=PLACES, heap="256m")
c.wide_area(100)
at_end.append(c.delay.kill)
c.form()
ASIA = c.at["tyo"] + c.at["bom"]
probes = [Probe(c, c.at[site], f"{site}-{n}", lambda: [{}]) for site in ("ams", "tyo", "bom") for n in range(2)]
consoles = {node: Console(c, node, "q.asia") for node in ASIA}
need(all(console.flows() for console in consoles.values()), "no windows")
ages = lambda: {node: this_window() - console.last() for node, console in consoles.items()}
version = lambda node: max([float(line.split()[-1]) for line in c.call(node, "/metrics")[1].splitlines() if line.startswith("braid_catalog_version")], default=0)
time.sleep(5)
c.cut(ASIA)
for _ in range(int(os.environ.get("ROUNDS", 4))):
    time.sleep(35)
    need(max(ages().values()) < 5, f"the feed did not last through the plain cut: {ages()}")
    for _ in range(2):
        began, before = time.time(), version("ams-1")
        if not CONTROL:
            c.heal()
            eventually(lambda: version("ams-1") > before, 3, 0.01)
            time.sleep(0.05)
            c.cut(ASIA)
        up = time.time() - began
        time.sleep(6)
        say(f"up for {up:.1f} s; versions: {before}, {[version(node) for node in ['ams-1'] + ASIA]}; the consoles' ages: {ages()}")
        if max(ages().values()) >= 5:
            time.sleep(20)
            if stale := {node: age for node, age in ages().items() if age > 20}:
                say({node: console.status for node, console in consoles.items()}, {node: c.warnings(node) for node in consoles})
                c.heal()
                say("after the heal they flow:", all(console.flows(40) for console in consoles.values()))
                bug(f"after {up:.1f} s of a working cable, the region's own feed stood still at these consoles for so many seconds: {stale}")
fine("the region's feed went on")
