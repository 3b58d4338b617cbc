#!/usr/bin/env python3
"""A row with an 18-digit DECIMAL is piped into probe.py. --control pipes the same line into the agent."""
from rig import *

c = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, d DECIMAL(18, 6)); CREATE QUERY q AS SELECT d FROM s;", jit=True, patience=10).form()
values = ["123456789012.345678", "9007199254.740993", "1.500000"]
first = int(time.time())
words = ([BRAID, "agent", "--format", "jsonl", "--stream", "s", "--columns", "ts TIMESTAMP, d DECIMAL(18, 6)", "--spool", "spool", "--to", c.urls()]
         if CONTROL else [sys.executable, HOME + "/examples/probe.py", "p", "s", *c.urls().split(",")])
sent = subprocess.run(words, input="".join('{"d": %s}\n' % v for v in values), text=True, capture_output=True)
need(sent.returncode == 0, "the sender did not exit with 0: " + sent.stderr)
got = [row["d"] for event in c.windows("ams-1", "q", first, int(time.time()), parse_float=str).values() for row in event["rows"]]
verdict(0 if sorted(got) == sorted(values) else 1, f"the sender exited with 0; sent {sorted(values)}, and the query gave {sorted(got)}")
