#!/usr/bin/env python3
"""A synchronized function calls System.exit for one row. A protected query calls a sound method of the same class, and must go on.
Nodes that end are started again. The control's methods take no lock."""
from rig import *

own_network()
functions("Lib", """public class Lib {
    @UserFunction public static LOCK long risky(long x) { if (x < 0) System.exit(3); return x; }
    @UserFunction public static LOCK long twice(long x) { return 2 * x; }
}""".replace("LOCK", "" if CONTROL else "synchronized"))
c = Cluster({"ams": 3}, NUMBERS + """CREATE FUNCTION risky AS 'Lib.risky'; CREATE FUNCTION twice AS 'Lib.twice';
CREATE QUERY sound AS SELECT SUM(twice(x)) AS v FROM measurements;""").form()
in_background(lambda: c.start(*c.exited()), 1)
c.probe("ams")
c.must("queries", "CREATE QUERY exits AS SELECT SUM(risky(x)) AS v FROM measurements;")
sound = Console(c, "ams-1", "sound")
need(c.watch("ams-1", "exits").flows() and sound.flows(), "no windows flow")
c.send(c.nodes, {"source": "hand", "rows": [{"k": 1, "x": -1}]}, stream="measurements", headers={"Idempotency-Key": "once"})
need(eventually(lambda: c.must("queries/exits")["state"] == "stopped", 90), "the query did not stop")
goal = this_window() + 5
eventually(lambda: sound.last() >= goal or c.must("queries/sound")["state"] == "stopped", 100, 1)
if sound.last() < goal:
    bug(f"the sound query has given nothing for {this_window() - sound.last()} s: {sound.end or c.problems()}")
# One free replica keeps the query going, so the others are checked by their threads.
for process in c.processes.values():
    process.send_signal(signal.SIGQUIT)
need(eventually(lambda: len(c.logged("JNI global refs")) == len(c.nodes)), "the threads were not listed")
held = c.logged("(a java.lang.Class for Lib)")
conclude(c.logged("at Lib.risky") and held and f"a thread still has the lock: {held}")
