#!/usr/bin/env python3
"""All nodes restart without the jar of a query's function, so the query stops. It is mended with a text that needs no jar. Its console must
go on with no gap. The control puts the jar back before the mend."""
from rig.layout import *

functions("Same", "public class Same { @UserFunction public static long same(long x) { return x; } }")
c = Cluster({"a": 3}, NUMBERS).form()
c.probe("a")
c.must("queries", "CREATE FUNCTION same AS 'Same.same'; CREATE QUERY q AS SELECT SUM(same(x)) AS total FROM measurements;")
console = Console(c, "a-1", "q")
need(eventually(lambda: len(console.windows) > 5), "no windows")
c.kill(*c.nodes)
c.start(*c.nodes, BRAID_CLASSPATH="")
need(c.ready(*c.nodes) and eventually(lambda: c.must("queries/q")["state"] == "stopped"), "the query did not stop")
if CONTROL:
    c.kill(*c.nodes)
    c.form()
status, reply = c.api("queries", "CREATE OR REPLACE QUERY q AS SELECT SUM(x) AS total FROM measurements;")
if status == 409 and not CONTROL:
    fine(f"the mend is refused: {reply}")
need(status == 200, f"the mend got {status} {reply}")
if console.flows(40):
    fine("the console went on with no gap")
need(console.refusal and console.refusal[0] == 410, "the console neither went on nor was refused")
bug(f"the console had window {console.last()}, and must skip {json.loads(console.refusal[1])['oldest_window'] - console.last() - 1}, whose input is kept: {console.refusal}")
