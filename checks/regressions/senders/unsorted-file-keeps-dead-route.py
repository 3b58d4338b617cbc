#!/usr/bin/env python3
"""A bgpdump file has two lines out of order: a session's end stands before an announcement of a second earlier.
--control has the same lines in order."""
from rig import *

cluster = Cluster({"ams": 3}, text_of(HOME + "/examples/lanternet.sql") + "CREATE QUERY q AS SELECT ts, prefix, kind FROM route_changes;", jit=True, patience=10).form()
time.sleep(3)
announce = "BGP4MP|%d|A|192.0.2.1|64500|%s|64500 64501|IGP|192.0.2.1|0|0||NAG||\n"
lines = [announce % (1799145600, "198.51.100.0/24"), announce % (1799145601, "203.0.113.0/24"), "BGP4MP|1799145602|STATE|192.0.2.1|64500|6|1\n"]
open("updates.txt", "w").writelines(lines if CONTROL else [lines[0], lines[2], lines[1]])
first = int(time.time())
done = braid("agent", "--format", "bgpdump", "--to", cluster.urls(), "--spool", "spool", "--speed", "1", "updates.txt")
need(done.returncode == 0, done.stderr)
rows = sorted((row["ts"], row["prefix"], row["kind"]) for event in cluster.windows("ams-1", "q", first, int(time.time()) + 1).values() for row in event["rows"])
print(*need(rows, "no rows came"), sep="\n")
left = [prefix for prefix, kind in {prefix: kind for _, prefix, kind in rows}.items() if kind == "announce"]
verdict(1 if left else 0, f"routes that outlive their session: {left}")
