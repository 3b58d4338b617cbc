#!/usr/bin/env python3
"""A function's thread dies of an exception whose trace doesn't name the function. No node may end. First its helper throws so often that the JVM
may leave the trace out. If that ends no node, a thread runs a method of the JDK's, which throws. With --control neither thread throws."""
from rig import *

own_network()
functions("Grades", """public class Grades {
    static final long[] GRADES = {1, 2, 3};
    static long find(long x) { return GRADES[(int) x]; }
    @UserFunction public static long grade(long k, long x) {
        if (k == 0) new Thread(() -> find(%s)).start();
        return find(x); }
    @UserFunction public static long take(long k) {
        if (k == 0) new Thread(new java.util.ArrayDeque<String>()::%s).start();
        return k; } }""" % (("0", "poll") if CONTROL else ("x", "remove")))
c = Cluster({"ams": 3}, NUMBERS, jit=True).form()
c.must("sql", "CREATE FUNCTION grade AS 'Grades.grade'; CREATE FUNCTION take AS 'Grades.take'")
c.probe("ams", rows=5000, make_row=lambda: {"k": random.randrange(2000), "x": random.randrange(6)})
for name, call, seconds in ("hot", "grade(k, x)", 20), ("indirect", "take(k)", 12):
    c.must("sql", f"CREATE QUERY {name} AS SELECT SUM({call}) AS v FROM measurements")
    if eventually(c.exited, seconds):
        bug(f"{call} ended {c.exited()}")
fine("no node ended")
