#!/usr/bin/env python3
"""A stream of routes gains the column PEER. A session announces a route and goes down. --control writes peer."""
from rig import *

cluster = Cluster({"ams": 3}, f"""CREATE STREAM route_changes (ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, kind VARCHAR NOT NULL, origin_as BIGINT,
  as_path VARCHAR);
ALTER STREAM route_changes ADD COLUMN {'peer' if CONTROL else 'PEER'} VARCHAR;
CREATE QUERY q AS SELECT prefix, peer FROM LATEST(TABLE route_changes, DESCRIPTOR(ts), DESCRIPTOR(prefix, peer)) WHERE kind = 'announce';""", jit=True, patience=10).form()
time.sleep(3)
first = int(time.time())
open("updates.txt", "w").write("BGP4MP|1799145600|A|192.0.2.1|64500|10.0.0.0/24|64500 64501|IGP|192.0.2.1|0|0||NAG||\n"
                               "BGP4MP|1799145602|STATE|192.0.2.1|64500|6|1\n")
done = braid("agent", "--format", "bgpdump", "--to", cluster.urls(), "--spool", "spool", "--speed", "1", "updates.txt")
say("the agent exits with", done.returncode, done.stderr)
last = int(time.time()) + 3
windows = cluster.windows("ams-1", "q", first, last)
need(done.returncode == 0 and any(event["rows"] for event in windows.values()), "the route was never in the table")
verdict(int(bool(windows[last]["rows"])), f"after the session's end the table has {windows[last]['rows']}")
