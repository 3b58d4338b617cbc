#!/usr/bin/env python3
"""A function starts a thread, which dies of an ordinary exception. No node may end. With --control the thread returns."""
from rig import *

own_network()
functions("Bad", """public class Bad { @UserFunction public static long aside(long x) {
    new Thread(() -> { if (x < 0) throw new IllegalStateException("no database"); }).start(); return x; } }""")
c = Cluster({"ams": 3}, NUMBERS).form()
c.probe("ams", make_row=lambda: {"k": 1, "x": 1 if CONTROL else -1})
c.must("sql", "CREATE FUNCTION aside AS 'Bad.aside'; CREATE QUERY q AS SELECT SUM(aside(x)) AS v FROM measurements")
time.sleep(8)
conclude(c.exited() and f"ended: {c.exited()}")
