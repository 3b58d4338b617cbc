#!/usr/bin/env python3
"""Ten queries join a fixed table of 5,000 rows. A site then has some outages, and is suspended and resumed for each, as the runbook says.
The small protected query must follow every order. --control: the table has 50 rows. RELEASE=DIR runs another built checkout."""
from rig.asking import *

c = Cluster({"ams": 3, "nyc": dict(nodes=2, consoles=False)}, """CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL);
CREATE QUERY main AS SELECT site, COUNT(*) AS n FROM m GROUP BY site;""", places=PLACES, heap="1g")
c.add_site("tyo", 1, streams=[], consoles=False)  # So that the catalog has a majority without nyc.
c.save()
c.home = os.environ.get("RELEASE", HOME)
c.token = os.environ["BRAID_TOKEN"] = c.braid("token", "--role", "admin").stdout.strip()
c.form()
c.must("sql", "CREATE TABLE names (k BIGINT, name VARCHAR) AS VALUES " + ", ".join(f"({k}, '{noise(64)}')" for k in range(50 if CONTROL else 5000)))
for n in range(10):
    c.must("sql", f"CREATE QUERY q{n} AS SELECT name, COUNT(*) AS n FROM m JOIN names ON names.k = m.k + {n} GROUP BY name")
console = Console(c, "ams-1", "main")
need(console.flows(), "no windows")
for outage in range(1, 6):
    for order, fault, left_out in ("suspend", c.pause, ["nyc"]), ("resume", c.resume, []):
        fault(*c.names("nyc"))
        time.sleep(10)
        say(outage, order, str(c.api("sites/nyc/" + order, "", at="ams-1"))[:160])
        goal = this_window()
        if not eventually(lambda: console.last() > goal and console.windows[-1].get("left_out_sites", []) == left_out, 120):
            bug(f"in outage {outage}, main has not followed `site {order}` after 2 minutes, and is {this_window() - console.last()} windows behind; "
                f"ended nodes: {c.exited()}; {c.problems('ams-1')}")
fine("main followed every order")
