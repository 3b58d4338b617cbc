#!/usr/bin/env python3
"""One far node's clock is 5 s fast, and it gets a load of 2,000 rows. Then it is 15 s fast, and gets an INSERT. Both must succeed.
--control leaves the clock right. RELEASE=DIR runs another built checkout."""
from rig import *
from rig.wide import WideCluster

c = WideCluster({"ams": 1, **{site: dict(nodes=1, streams=[]) for site in ("nyc", "tyo", "los")}},
                NUMBERS + "CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT);")
c.home = os.environ.get("RELEASE", HOME)
c.token = os.environ["BRAID_TOKEN"] = c.braid("token", "--role", "admin").stdout.strip()
c.clock("tyo-1", 0)
c.form()
need("tyo-1" not in c.must("trios").get("table_trio", []), "the far node is in the table trio")
need(c.api("sql", "INSERT INTO t VALUES (0, 0)", at="tyo-1")[0] == 200, "the far node takes no change")
statuses = []
for seconds, method, path, body in ((5, "PUT", "tables/t/rows", json.dumps([{"k": k, "v": k} for k in range(2000)])),
                                    (15, "POST", "sql", "INSERT INTO t VALUES (-1, 0)")):
    c.clock("tyo-1", 0 if CONTROL else seconds)
    time.sleep(3)
    began = now()
    status, reply = c.call("tyo-1", "/v1/" + path, body, method=method)
    say(status, "after", now() - began, "ms:", reply)
    statuses.append(status)
conclude(statuses != [200, 200] and f"the load and the INSERT got {statuses}")
