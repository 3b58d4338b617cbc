#!/usr/bin/env python3
"""One member of the table trio has a clock that is 60 s slow. A lone client sends it 40 changes, one after another. All must succeed.
--control leaves the clock right. RELEASE=DIR runs another built checkout."""
from rig import *
from rig.wide import WideCluster

c = WideCluster({"ams": 1, **{site: dict(nodes=1, streams=[]) for site in ("nyc", "los")}},
                NUMBERS + "CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT);")
c.home = os.environ.get("RELEASE", HOME)
c.token = os.environ["BRAID_TOKEN"] = c.braid("token", "--role", "admin").stdout.strip()
c.clock("ams-1", 0)
c.form()
c.must("sql", "INSERT INTO t VALUES (0, 0)")
c.clock("ams-1", 0 if CONTROL else -60)
time.sleep(5)
refusals = []
for key in range(1, 21):
    for sql in (f"INSERT INTO t VALUES ({key}, {key})", f"DELETE FROM t WHERE v = {key}"):
        time.sleep(random.random())
        status, reply = c.call("ams-1", "/v1/sql", sql)
        if status != 200:
            refusals.append((status, reply))
conclude(refusals and f"{len(refusals)} of 40 changes were refused, the first with {refusals[0]}")
