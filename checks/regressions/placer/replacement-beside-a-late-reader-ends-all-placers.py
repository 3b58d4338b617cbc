#!/usr/bin/env python3
"""In a cluster under an hour old, one script replaces a query to read a new LATEST of sums, and adds a reader with an hour of allowed lateness.

--control gives the second reader no lateness."""
from rig import *
from rig.placers import judge_deaths

c = Cluster({"ams": 3}, """CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL);
CREATE VIEW sums AS SELECT THIS_SECOND() AS ts, k, COUNT(*) AS n FROM m GROUP BY k;""").form()
Probe(c, c.nodes, "p", lambda: [{"k": 1}])
analyst = c.braid("token", "--role", "analyst").stdout.strip()
c.must("queries", "CREATE QUERY q AS SELECT COUNT(*) AS n FROM m;")
x = Console(c, "ams-2", "q")
need(x.flows(), "no windows")
count = "SELECT COUNT(*) AS n FROM LATEST(TABLE sums, DESCRIPTOR(ts), DESCRIPTOR(k))"
options = "" if CONTROL else "WITH (allowed_lateness = '1 h')"
say(str(c.call("ams-2", "/v1/queries", f"CREATE OR REPLACE QUERY q AS {count}; CREATE QUERY report {options} AS {count};", 8, token=analyst))[:200])
judge_deaths(c, 20)
need(x.flows(), "no windows afterwards")
fine("every node runs, and windows come")
