#!/usr/bin/env python3
"""A query stops for want of its jar, which is put back only on the placer. A mend must leave no gap, or be refused.
--control puts it back on all."""
from rig import *

functions("Same", "public class Same { @UserFunction public static long same(long x) { return x; } }")
MEND = "CREATE OR REPLACE QUERY q AS SELECT COUNT(*) AS mended FROM measurements;"

c = Cluster({"ams": 3}, NUMBERS).form()
c.probe("ams")
c.must("queries", "CREATE FUNCTION same AS 'Same.same'; CREATE QUERY q AS SELECT SUM(same(x)) AS total FROM measurements;")
console = c.watch("ams-1", "q")
need(eventually(lambda: len(console.windows) > 5), "no windows flow")
c.kill(*c.nodes)
c.start(*c.nodes, BRAID_CLASSPATH="")
need(c.ready(*c.nodes) and eventually(lambda: c.must("queries/q")["state"] == "stopped"), "q did not stop")
c.kill(*c.nodes)
c.form()
placer = need(eventually(c.placer), "no placer")
others = [node for node in c.nodes if node != placer]
for bare in others:
    c.kill(bare)
    c.start(bare, **({} if CONTROL else {"BRAID_CLASSPATH": ""}))
    need(c.ready(bare), "it did not start")
    time.sleep(10)
need(c.placer() == placer, "the placer moved")
status, reply = c.api("queries", MEND)
say(status, reply)
if status == 409 and not CONTROL:
    c.kill(*others)
    c.form(*others)
    time.sleep(5)
    status, reply = c.api("queries", MEND)
need(status == 200, reply)
first, last = console.windows[0]["window"], reply["queries"][0]["first_window"] + 3
got = c.windows_in_time(bare, "q", first, last, 40)
conclude(last not in got and f"the windows break off after {max(got)}, and the mend begins at {last - 3}")
