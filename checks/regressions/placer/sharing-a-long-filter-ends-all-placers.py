#!/usr/bin/env python3
"""An analyst creates a histogram over a view with a long list of URLs. The placer then shares its stages with a running query's.

--control gives the running query another priority, so that the two don't share."""
from rig import *
from rig.placers import judge_deaths

URLS, LENGTH, BUCKETS = 2400, 200, 120
c = Cluster({"ams": 3}, "CREATE STREAM m (ts TIMESTAMP NOT NULL, url VARCHAR NOT NULL, ms BIGINT);", heap="1g").form()
Probe(c, c.nodes, "p", lambda: [{"url": "a", "ms": 2}])
analyst = c.braid("token", "--role", "analyst").stdout.strip()
c.must("queries", "CREATE QUERY a AS SELECT region, COUNT(*) AS n FROM m GROUP BY region;")
if CONTROL:
    c.must("priorities/a", {"priority": "low"}, "PUT")
x = Console(c, "ams-2", "a")
need(x.flows(), "no windows")
urls = ", ".join("'" + f"https://example.com/{n}/".ljust(LENGTH, "x") + "'" for n in range(URLS))
buckets = ", ".join(f"COUNT(*) FILTER (WHERE ms < {n}) AS under_{n}" for n in range(BUCKETS))
script = f"CREATE VIEW watched AS SELECT * FROM m WHERE url IN ({urls}); CREATE QUERY b AS SELECT region, {buckets} FROM watched GROUP BY region;"
say(len(script), "bytes get", str(c.call("ams-2", "/v1/queries", script, token=analyst))[:200])
judge_deaths(c, 60)
need(x.flows(), "no windows afterwards")
status, reply = c.api("queries", "CREATE QUERY later AS SELECT COUNT(*) AS n FROM m;")
conclude(status != 200 and f"the catalog takes no changes: {status} {reply}")
