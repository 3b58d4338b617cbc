#!/usr/bin/env python3
"""An analyst's script creates a table with a primary key, and replaces a running query with a text that reads it.

--control sends the two statements as two scripts."""
from rig import *
from rig.placers import judge_deaths

c = Cluster({"ams": 3}, "CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL);").form()
Probe(c, c.nodes, "p", lambda: [{"k": 1}])
analyst = c.braid("token", "--role", "analyst").stdout.strip()
c.must("queries", "CREATE QUERY q AS SELECT COUNT(*) AS n FROM m;")
x = Console(c, "ams-2", "q")
need(x.flows(), "no windows")
table = "CREATE TABLE owners (k BIGINT, name VARCHAR, PRIMARY KEY (k));"
query = "CREATE OR REPLACE QUERY q AS SELECT COUNT(*) AS n FROM m JOIN owners o ON m.k = o.k;"
for script in [table, query] if CONTROL else [table + query]:
    say(str(c.call("ams-2", "/v1/queries", script, 8, token=analyst))[:200])
judge_deaths(c, 20)
need(x.flows(), "no windows afterwards")
fine("every node runs, and windows come")
