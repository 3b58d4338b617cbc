#!/usr/bin/env python3
"""Queries are replaced while one node's datagrams are cut. That node must give no window of the old text that the others give of the new.
--control: there is no cut."""
from rig import *

own_network()
functions("Sound", "public class Sound { @UserFunction public static long same(long x, long query) { return x; } }")
NAMES = [f"q{n}" for n in range(8)]  # Some have every stage on the node that is cut off.
text = lambda name, version: f"CREATE OR REPLACE QUERY {name} AS SELECT same(COUNT(*), {name[1:]}) AS n, {version} AS version FROM measurements;"
c = Cluster({"ams": 3}, NUMBERS + "CREATE FUNCTION same AS 'Sound.same';" + "".join(text(name, 1) for name in NAMES)).form()
c.probe("ams")
away = "ams-2" if need(eventually(c.placer), "no placer") == "ams-3" else "ams-3"
others = [node for node in c.nodes if node != away]
consoles = [Console(c, away, name) for name in NAMES]
need(all(x.flows() for x in consoles), "no windows")
first = this_window() - 1
if not CONTROL: c.cut([away])
time.sleep(7)
need(any(x.last() > this_window() - 3 for x in consoles), away + " runs no query alone")
for name in NAMES: need(c.api("queries", text(name, 2), at=others)[0] == 200, name + " was not replaced")
time.sleep(10)
c.heal()
last, wrong = this_window(), []
if not eventually(lambda: all(x.last() >= last for x in consoles)): bug(away + " did not catch up")
for x in consoles:
    given = c.windows(others[0], x.query, first, last)
    if changed := [w["window"] for w in x.windows if w["window"] in given and w["rows"] != given[w["window"]]["rows"]]: wrong.append((x.query, changed))
conclude(wrong and f"{away} and {others[0]} gave different rows for {wrong}")
