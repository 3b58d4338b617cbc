#!/usr/bin/env python3
"""A function calls System.exit for one row. Its query must stop, no node may end, and a mend must give every window. The control's function returns."""
from rig import *

own_network()
functions("Bad", """public class Bad { @UserFunction public static long risky(long x) { if (x < 0) System.exit(3); return x; }
    @UserFunction public static long aside(long x) { if (x < 0) new Thread(() -> System.exit(3)).start(); return x; } }""")
c = Cluster({"ams": 3}, NUMBERS + """CREATE QUERY bystander AS SELECT COUNT(*) AS n FROM measurements;
CREATE FUNCTION aside AS 'Bad.aside'; CREATE QUERY on_its_own_thread AS SELECT SUM(aside(x)) AS v FROM measurements;""").form()
c.probe("ams")
bystander = c.watch("ams-1", "bystander")
for name, value in ("at_site", "SUM(risky(x))"), ("later", "risky(MIN(x))"), ("again", "MAX(risky(x))"):
    c.must("queries", f"CREATE FUNCTION risky AS 'Bad.risky'; CREATE QUERY {name} AS SELECT {value} AS v FROM measurements;")
    console = c.watch("ams-1", name)
    need(console.flows(), "no windows flow")
    c.send(c.nodes, {"source": "hand", "rows": [{"k": 1, "x": 1 if CONTROL else -1}]}, stream="measurements")
    eventually(lambda: CONTROL or c.exited() or console.end)
    if c.exited() or not (CONTROL or "ended its process" in str(console.end)):
        bug(f"ended: {c.exited()}; the query: {console.end}")
    c.must("queries", f"CREATE OR REPLACE QUERY {name} AS SELECT SUM(x) AS v FROM measurements;")
    first, last = console.windows[0]["window"], this_window() + 3
    if missing := set(range(first, last + 1)) - set(c.windows_in_time("ams-2", name, first, last, 60)):
        bug(f"the mend of {name} lacks {len(missing)} windows")
say("the bystander's worst window took", max(w["got"] - 1000 * (w["window"] + 1) for w in bystander.windows[5:]), "ms")
conclude(c.exited() or (not bystander.flows() and "the bystander stands still"))
