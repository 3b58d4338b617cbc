#!/usr/bin/env python3
"""Queries stop while one node's datagrams are cut, and that node goes on giving windows. It returns, and they are mended. No window may change.
Even queries stop for a missing class, and odd ones for want of stack. --control: there is no cut."""
from rig import *

own_network()
functions("Frail", """public class Frail { @UserFunction public static long same(long x, long query) {
    if (!new java.io.File(System.getenv("FAILS_IF")).exists()) return x;
    throw query % 2 == 0 ? new NoClassDefFoundError() : new StackOverflowError(); } }""")
NAMES = [f"q{n}" for n in range(8)]  # Some have every stage on the node that is cut off.
text = lambda name, version: f"CREATE OR REPLACE QUERY {name} AS SELECT same(COUNT(*), {name[1:]}) AS n, {version} AS version FROM measurements;"
c = Cluster({"ams": 3}, NUMBERS + "CREATE FUNCTION same AS 'Frail.same';" + "".join(text(name, 1) for name in NAMES))
c.environment = {node: {"FAILS_IF": f"{WORK}/{node}.fails"} for node in c.nodes}
c.form()
c.probe("ams")
away = "ams-2" if need(eventually(c.placer), "no placer") == "ams-3" else "ams-3"
others = [node for node in c.nodes if node != away]
consoles = [Console(c, away, name) for name in NAMES]
need(all(x.flows() for x in consoles), "no windows")
first = this_window() - 1
if not CONTROL: c.cut([away])
for node in others: open(node + ".fails", "w").close()
need(eventually(lambda: all(q["state"] == "stopped" for q in c.api("queries", at=others)[1]["queries"])), "the queries did not stop")
time.sleep(7)
for node in others: os.remove(node + ".fails")
c.heal()
time.sleep(6)
for name in NAMES: c.api("queries", text(name, 2), at=others)
last, wrong = this_window(), []
for x in consoles:
    given = c.windows(others[0], x.query, first, last)
    if changed := [w["window"] for w in x.windows if w["window"] in given and w["rows"] != given[w["window"]]["rows"]]: wrong.append((x.query, changed))
conclude(wrong and f"{away} and {others[0]} gave different rows for {wrong}")
