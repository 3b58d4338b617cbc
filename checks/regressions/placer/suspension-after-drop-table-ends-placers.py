#!/usr/bin/env python3
"""While a site is down, a query is replaced by a text without its table, and the table is dropped. Then the site is suspended.

--by-itself has `leave_out_after` leave the site out, with no command. --control doesn't drop the table."""
from rig import *
from rig.placers import judge_deaths

BY_ITSELF = "--by-itself" in sys.argv
c = Cluster({"ams": 3, "fra": dict(nodes=3, consoles=False), "lon": dict(nodes=1, streams=[]), "par": dict(nodes=1, streams=[])},
            "CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL);").form()
for site in ("ams", "fra"):
    Probe(c, c.names(site), site, lambda: [{"k": 1}], site=site)
options = "WITH (leave_out_after = '40 s')" * BY_ITSELF
c.must("sql", "CREATE TABLE owners (k BIGINT, name VARCHAR, PRIMARY KEY (k)); INSERT INTO owners VALUES (1, 'a');")
c.must("queries", f"CREATE QUERY q {options} AS SELECT COUNT(*) AS n FROM m JOIN owners o ON m.k = o.k;")
x = Console(c, "ams-1", "q")
need(x.flows(), "no windows")
time.sleep(5)
c.kill(*c.names("fra"))
time.sleep(10)
c.must("queries", f"CREATE OR REPLACE QUERY q {options} AS SELECT COUNT(*) AS n FROM m;")
if not CONTROL:
    say(c.api("sql", "DROP TABLE owners;"))
if not BY_ITSELF:
    spawn(c.command, "site", "suspend", "fra")
judge_deaths(c, 45 if BY_ITSELF else 25)
need(x.flows(), "no windows afterwards")
fine("every node runs, and windows come")
