#!/usr/bin/env python3
"""The three nodes of site a are stopped, moved to new volumes and started, all together, as the runbook allows. Every site must then save
again, and tables must take changes. Site b has one node. With --tables it has three, and moves after a. The control restarts the nodes in place."""
from rig.layout import *

own_network()
SQL = TOTALS + """CREATE TABLE names (v BIGINT, name VARCHAR, PRIMARY KEY (v));
CREATE QUERY named AS SELECT n.name, COUNT(*) AS n FROM s JOIN names n ON s.v = n.v GROUP BY n.name;
"""
c = Cluster({"a": 3, "b": 3 if "--tables" in sys.argv else 1}, SQL, patience=6)
c.home = os.environ.get("RELEASE", c.home)
c.form()
consoles = {query: Console(c, "b-1", query) for query in ("q", "named")}
change = lambda v, seconds: c.api("tables/names/rows", json.dumps([{"v": v, "name": "x"}]), seconds=seconds, at="b-1")
need(all(console.flows() for console in consoles.values()) and change(1, 60)[0] == 200, "the cluster did not settle")
say({name: trio["members"] for name, trio in trios(c).items()})
wrong = []
for site in "ab" if "--tables" in sys.argv else "a":
    moved = c.names(site)
    for node in moved:
        kill(c.processes.pop(node), signal.SIGTERM)
    for node in [] if CONTROL else moved:
        os.rename(c.data(node), c.data(node) + ".old")
        subprocess.run(["cp", "-a", c.data(node) + ".old", c.data(node)], check=True)
    c.start(*moved)
    if not c.ready(*moved, seconds=60) or change(1, 30)[0] != 200:
        wrong.append(f"site {site} does not come back")
        break
wrong += [f"{query} gives no windows" for query, console in consoles.items() if not console.flows(20)]
wrong += [f"site {site} saves nothing" for site in c.at if not save_ten(c, c.names(site), 10)[0]]
if (reply := change(2, 10))[0] != 200:
    wrong.append(f"a change to a table gets {reply}")
if wrong:
    say(c.problems())
conclude(wrong and f"{wrong}; warnings: {warnings(c)}")
