#!/usr/bin/env python3
"""A function sets up java.util.logging in the usual way, and calls System.exit for one row. Nodes that end are started again.
The mend, which no longer calls the function, must end no node and leave no gap. The control's function leaves the logging alone."""
from rig import *

own_network()
SET_UP = """static { try {
    java.util.logging.LogManager.getLogManager().readConfiguration(new java.io.ByteArrayInputStream(".level=WARNING".getBytes()));
} catch (java.io.IOException e) { throw new IllegalStateException(e); } }"""
functions("Bad", "public class Bad { %s @UserFunction public static long risky(long x) { if (x < 0) System.exit(3); return x; } }" % ("" if CONTROL else SET_UP))
c = Cluster({"ams": 3}, NUMBERS).form()
deaths = []


def supervise():
    for node in c.exited():
        say(node, "has ended")
        deaths.append(node)
        c.start(node)


in_background(supervise, 1)
c.probe("ams")
c.must("queries", "CREATE FUNCTION risky AS 'Bad.risky'; CREATE QUERY q AS SELECT SUM(risky(x)) AS v FROM measurements;")
console = c.watch("ams-1", "q")
need(console.flows(), "no windows flow")
c.send(c.nodes, {"source": "hand", "rows": [{"k": 1, "x": -1}]}, stream="measurements", headers={"Idempotency-Key": "once"})
need(eventually(lambda: c.must("queries/q")["state"] == "stopped", 90) and c.ready(*c.nodes), "the query did not stop")
time.sleep(10)
before = len(deaths)
first = c.must("queries", "CREATE OR REPLACE QUERY q AS SELECT SUM(x) AS v FROM measurements;")["queries"][0]["first_window"]
say("mended from", first, "; the console had up to", console.last())
last = this_window() + 3
missing = set(range(console.last(), last + 1)) - set(c.windows_in_time("ams-2", "q", console.last(), last, 40))
if missing:
    say(c.api(f"queries/q/windows?from={min(missing)}", seconds=5, at="ams-2"))
conclude((deaths[before:] or missing) and f"the row ended {deaths[:before]}, the mend ended {deaths[before:]}, and {len(missing)} windows did not come")
