#!/usr/bin/env python3
"""One function spins and ignores interrupts, and another calls Runtime.halt, as a crash in native code would.
Once the first one's query is stopped, no thread may be in it. The second may end no node. In the control both return."""
from rig import *

own_network()
functions("Bad", """public class Bad {
    @UserFunction public static long spin(long x) { while (x == -1) Thread.onSpinWait(); return x; }
    @UserFunction public static long halt(long x) { if (x == -2) Runtime.getRuntime().halt(3); return x; } }""")
c = Cluster({"ams": 3}, NUMBERS + "".join(
    f"CREATE FUNCTION {name} AS 'Bad.{name}'; CREATE QUERY {name}s AS SELECT SUM({name}(x)) AS v FROM measurements;" for name in ("spin", "halt"))).form()
c.probe("ams")
send = lambda x: c.send(c.nodes, {"source": "hand", "rows": [{"k": 1, "x": 1 if CONTROL else x}]}, stream="measurements")
console = c.watch("ams-1", "spins")
need(console.flows(), "no windows flow")
send(-1)
need(CONTROL or eventually(lambda: console.end, 120), "the query was not stopped")
time.sleep(10)
jvms = [pid for process in c.processes.values() for pid in (process.pid, *children(process))]
for pid in jvms:
    os.kill(pid, signal.SIGQUIT)  # It prints its threads.
need(eventually(lambda: len(c.logged("JNI global refs")) == len(jvms)), "the threads were not listed")
spinning = len(c.logged("at Bad.spin"))
send(-2)
ended = eventually(c.exited, 15)
conclude((spinning or ended) and f"{spinning} threads still spin, and these nodes ended: {ended}")
