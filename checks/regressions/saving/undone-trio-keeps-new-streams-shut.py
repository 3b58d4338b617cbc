#!/usr/bin/env python3
"""A second trio is listed before its nodes run, and taken off the list again. The site later gains a stream, and must take its batches.
The control never lists the trio."""
from rig.layout import *

FIRST, SECOND = ["a-1", "a-2", "a-3"], ["a-4", "a-5", "a-6"]
SQL = TOTALS + "CREATE STREAM z (ts TIMESTAMP NOT NULL, v BIGINT);\n"
c = Cluster({"a": dict(nodes=3, ingest=[FIRST])}, SQL, ["s"], patience=6).form()
probes = [Probe(c, FIRST[:], f"p{k}", one_row, "s") for k in range(4)]
console = Console(c, "a-1", "q")
need(console.flows(), "no windows")
for node in SECOND:
    c.add_node("a", node)
c.save()
for node in SECOND:
    need(c.command("nodes", "add", node).returncode == 0, "a node was not added")
if not CONTROL:
    if not relist(c, "a", FIRST, SECOND):
        fine("a trio whose nodes don't run is refused")
    retire_second_trio(c, "a", FIRST)
for node in SECOND:
    c.command("nodes", "remove", node, "--force")
del c.site("a")["nodes"][3:]
c.site("a")["streams"].append("z")
need(relist(c, "a", FIRST), "the stream was not added")
status, reply = c.send(FIRST, {"source": "x", "rows": one_row()}, 60, stream="z")
c.command("status")
need(console.flows(), "windows stopped")
conclude(status != 200 and f"60 s after the site gained a stream, its batches still get {status} {reply}; problems: {c.problems()}")
