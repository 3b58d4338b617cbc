#!/usr/bin/env python3
"""Site b once listed a second trio before its nodes ran, and took it off the list again. Later b stands still for a while, and a query with
`leave_out_after` goes on without it. Once b is on time again, the query must take it back. The control never lists the trio."""
from rig.layout import *

FIRST, SECOND = ["b-1", "b-2", "b-3"], ["b-4", "b-5", "b-6"]
SQL = TOTALS.replace("QUERY q", "QUERY q WITH (leave_out_after = '10 s')")
c = Cluster({"a": 4, "b": dict(nodes=3, ingest=[FIRST], consoles=False), "c": dict(nodes=1, streams=[], consoles=False)}, SQL, patience=6).form()
probes = [Probe(c, c.names(site)[:3], f"{site}{k}", one_row, "s") for site in "ab" for k in range(3)]
console = Console(c, "a-1", "q")
need(console.flows(), "no windows")
for node in SECOND:
    c.add_node("b", node)
c.save()
for node in SECOND:
    need(c.command("nodes", "add", node).returncode == 0, "a node was not added")
if not CONTROL:
    if not relist(c, "b", FIRST, SECOND):
        fine("a trio whose nodes don't run is refused")
    retire_second_trio(c, "b", FIRST)
for node in SECOND:
    c.command("nodes", "remove", node)
left_out = lambda: console.windows[-1].get("left_out_sites")
c.pause("b-2", "b-3")
need(eventually(left_out, 60), "the site was not left out")
c.resume("b-2", "b-3")
if eventually(lambda: not left_out(), 70):
    fine("the site was taken back")
c.command("status")
batch, status, reply = probes[-1].sent[-1]
need(status == 200 and not reply["late_windows"] and now() - batch["until"] < 2000 and console.flows(), "the site is not on time")
bug(f"70 s after b came back, its rows are saved on time and count in no window: {console.windows[-1]}")
