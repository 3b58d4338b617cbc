#!/usr/bin/env python3
"""Queries with a LATEST over a subquery on a stream must start and keep running. It is a race between two replicas that start
at one node, so there are many queries and regions. --control: the view has no subquery."""
from rig import *

VALUE = "v" if CONTROL else "(SELECT MAX(v) FROM r WHERE r.k = s.k AND r.region = s.region)"
SQL = "".join(f"CREATE STREAM {name} (ts TIMESTAMP NOT NULL, k BIGINT, v BIGINT);" for name in "sr") + "".join(
    f"CREATE QUERY q{n} AS WITH x AS (SELECT ts, k, {VALUE} + {n} AS v FROM s) SELECT * FROM LATEST(TABLE x, DESCRIPTOR(ts), DESCRIPTOR(k));" for n in range(60))


def scenario(c):
    time.sleep(15)
    stopped = [query["stopped_because"] for query in c.must("queries")["queries"] if query["state"] == "stopped"]
    verdict(int(bool(stopped)), f"{len(stopped)} of 60 queries have stopped: {sorted(set(stopped))}")


Cluster({"ams": 3, "nyc": 3, "tyo": 3}, SQL, places=PLACES).run(scenario)
