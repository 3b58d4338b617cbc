#!/usr/bin/env python3
"""A query counts rows from a fixed time on. Its script must be accepted again once that time has passed. --control: the time is tomorrow."""
from rig import *


def scenario(c):
    since = time.strftime("%F %T", time.gmtime(time.time() + (86_400 if CONTROL else 6)))
    script = f"CREATE QUERY q AS SELECT COUNT(*) AS n FROM s WHERE ts >= '{since}';".encode()
    c.must("queries", script)
    time.sleep(9)
    status, reply = c.api("queries", script)
    verdict(int(status != 200), f"the second time it got {status} {reply.get('error', '')}")


Cluster({"a": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT);").run(scenario)
