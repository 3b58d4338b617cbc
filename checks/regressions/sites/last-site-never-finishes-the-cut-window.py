#!/usr/bin/env python3
"""Two of three sites are lost for good. The operator recovers the catalog at the third, and suspends the lost site that ingested, with force if need be.
Every query must then go on. --control: the site that doesn't ingest survives. RELEASE=DIR runs another built checkout."""
from rig import *

TEXTS = {f"{name}{n}": f"SELECT COUNT(*) + {n} AS n FROM {rows}" for n in range(4)
         for name, rows in [("known", "LATEST(TABLE m, DESCRIPTOR(ts), DESCRIPTOR(k))"), ("plain", "m")]}
c = Cluster({"ams": 3, "lon": 2, "nyc": dict(nodes=1, streams=[], consoles=False)},
            "CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL);" + "".join(f"CREATE QUERY {name} AS {text};" for name, text in TEXTS.items()), places=PLACES)
c.home = os.environ.get("RELEASE", HOME)
c.token = os.environ["BRAID_TOKEN"] = c.braid("token", "--role", "admin").stdout.strip()
c.form()
for site in "ams", "lon":
    Probe(c, c.names(site), site, lambda: [{"k": random.randrange(100)}], site=site)
consoles = [Console(c, "ams-1", name) for name in TEXTS]
need(all(x.flows() for x in consoles), "no windows")
time.sleep(1.6 - time.time() % 1)  # The last second is sealed, and this one has yet to end.
c.kill(*c.names("lon"), *["nyc-1"] * (not CONTROL))
time.sleep(15)
if not c.placer("ams-1"):
    need(c.command("catalog", "recover", *c.names("ams"), "--force").returncode == 0, "the catalog was not recovered")
if c.command("site", "suspend", "lon").returncode:
    c.command("site", "suspend", "lon", "--force")
goal = this_window()
stuck = lambda: [x.query for x in consoles if x.last() < goal]
if not eventually(lambda: not stuck(), 60):
    c.command("status")
conclude(stuck() and f"{stuck()} give no window a minute after the suspension")
