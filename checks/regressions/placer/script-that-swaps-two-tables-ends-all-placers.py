#!/usr/bin/env python3
"""Two queries read LATEST tables that differ in a filter. One script replaces both, so that each reads the other's table.

--control has a third query keep both tables."""
from rig import *
from rig.placers import judge_deaths

c = Cluster({"ams": 3}, """CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, v BIGINT);
CREATE VIEW low AS SELECT ts, k, v FROM m WHERE v < 50;
CREATE VIEW high AS SELECT ts, k, v FROM m WHERE v >= 50;""").form()
Probe(c, c.nodes, "p", lambda: [{"k": random.randrange(20), "v": random.randrange(100)}])
analyst = c.braid("token", "--role", "analyst").stdout.strip()
count = lambda view: f"SELECT COUNT(*) AS n FROM LATEST(TABLE {view}, DESCRIPTOR(ts), DESCRIPTOR(k))"
text = lambda name, view: f"CREATE OR REPLACE QUERY {name} AS {count(view)};"
c.must("queries", text("a", "low") + text("b", "high") + CONTROL * f"CREATE QUERY keeper AS {count('low')} UNION ALL {count('high')};")
x = Console(c, "ams-2", "b")
need(x.flows(), "no windows")
say(str(c.call("ams-2", "/v1/queries", text("a", "high") + text("b", "low"), 8, token=analyst))[:200])
judge_deaths(c, 20)
need(x.flows(), "no windows afterwards")
fine("every node runs, and windows come")
