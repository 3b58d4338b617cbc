#!/usr/bin/env python3
"""The only console node is down, with its disk intact. A second one is added, and the first is removed with no --force. Either that is
refused, or the kept windows of the query's earlier text are still served. In the control the first node is running."""
from rig.layout import *

c = Cluster({"a": dict(nodes=3, consoles=False), "b": dict(nodes=1, streams=[])}, TOTALS, patience=6).form()
probe = Probe(c, c.names("a"), "p", one_row, "s")
console = Console(c, "b-1", "q")
need(eventually(lambda: len(console.windows) > 8), "no windows")
first, last = console.windows[0]["window"], console.last()
c.must("queries", "CREATE OR REPLACE QUERY q AS SELECT COUNT(*) AS n FROM s;")
time.sleep(35)
need(console.flows(), "no windows of the new text")
if not CONTROL:
    c.kill("b-1")
c.add_node("b", "b-2")
c.save()
need(c.command("nodes", "add", "b-2").returncode == 0, "b-2 was not added")
c.form("b-2")
c.command("nodes", "drain", "b-1")
if not eventually(lambda: c.command("nodes", "remove", "b-1").returncode == 0, 110, 8):
    need(not CONTROL, "the removal was refused")
    fine("the removal is refused")
served = c.windows_in_time("b-2", "q", first, last, 15)
conclude(last not in served and f"b-1 was removed with no force, and windows {first} to {last} are gone: {c.call('b-2', f'/v1/queries/q/windows?from={first}')}")
