#!/usr/bin/env python3
"""route_changes gains some column, and later `peer`, with the manual's statement. --control adds them in the other order."""
from rig import *

added = ["note", "peer"][::-1 if CONTROL else 1]
cluster = Cluster({"ams": 3}, "CREATE STREAM route_changes (ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, kind VARCHAR NOT NULL, origin_as BIGINT, as_path VARCHAR);"
                  + "".join(f"ALTER STREAM route_changes ADD COLUMN {name} VARCHAR;" for name in added)
                  + "CREATE QUERY q AS SELECT prefix, kind, peer FROM route_changes;", jit=True, patience=10).form()
time.sleep(3)
first = int(time.time())
done = braid("agent", "--format", "bgpdump", "--to", cluster.urls(), "--spool", "spool", "--speed", "1", text=
             "BGP4MP|1799145600|A|192.0.2.1|64500|203.0.113.0/24|64500 64501|IGP|192.0.2.1|0|0||NAG||\nBGP4MP|1799145601|STATE|192.0.2.1|64500|6|1\n")
say("the agent exited", done.returncode, done.stderr)
if done.returncode == 2 and "peer" in done.stderr:
    verdict(0, "the agent says that it can't fill the column")
need(done.returncode == 0, "the agent failed")
rows = [row for event in cluster.windows("ams-1", "q", first, int(time.time()) + 1).values() for row in event["rows"]]
need(rows, "no rows came")
verdict(0 if sorted((row["kind"], row["peer"] or "") for row in rows) == [("announce", "192.0.2.1"), ("withdraw", "192.0.2.1")] else 1, f"rows: {rows}")
