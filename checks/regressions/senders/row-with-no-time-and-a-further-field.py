#!/usr/bin/env python3
"""JSON lines have every column but `ts`, which sending replaces, and a further field. The agent must save them,
as it does lines that only lack `ts`, or only have the field. --control sends those."""
from rig import *

c = Cluster({"ams": 3}, "CREATE STREAM measurements (ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT);"
                        "CREATE QUERY q AS SELECT COUNT(*) AS n FROM measurements WHERE source = 'a';").form()
first, ping = this_window(), {"target": "192.0.2.7", "rtt_us": 18250}
rows = [ping, {**ping, "ttl": 57, "ts": now()}] if CONTROL else [{**ping, "ttl": 57}] * 2
status, receipt = c.send(c.nodes, {"source": "curl", "rows": rows[:1]}, stream="measurements")
say("by HTTP:", status, receipt)
done = c.command("agent", "--format", "jsonl", "--stream", "measurements", "--to", c.urls(), "--source", "a", "--spool", "spool",
                 text="".join(json.dumps(row) + "\n" for row in rows))
saved = sum(row["n"] for event in c.windows("ams-1", "q", first, this_window()).values() for row in event["rows"])
need(status == 200 and receipt["saved"] == 1, "a node refuses such a row too")
conclude(saved != 2 and f"a node saves such a row, but the agent saved {saved} of 2: {done.stderr.splitlines()[0]}")
