#!/usr/bin/env python3
"""Two members of the table trio are stopped with SIGTERM and move to new volumes, while the third restarts. As the manual says, they wait, and
`stop-waiting --force` "then loses nothing". The queries must go on. --control: the third runs throughout, so no order is needed."""
from rig.layout import *

own_network()
c = Cluster({"a": 2, "b": 2, "c": 2}, "CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT);\nCREATE QUERY q AS SELECT k, v FROM t;\n", heap="256m").form()
need(c.api("sql", "INSERT INTO t VALUES (1, 1)")[0] == 200, "the INSERT failed")
third, *pair = sorted(node["name"] for node in c.api("nodes")[1]["nodes"] if "_tables" in node["trios"])
other = next(node for node in c.nodes if node not in [third, *pair])
console = Console(c, other, "q")
need(console.flows() and may_stop(c, third), "the cluster did not settle")
going = pair + [third] * (not CONTROL)
for node in going:
    c.processes[node].terminate()
for node in going:
    c.processes.pop(node).wait()
for node in pair:
    os.rename(c.data(node), c.data(node) + ".old")
    subprocess.run(["cp", "-a", c.data(node) + ".old", c.data(node)], check=True)
c.start(*going)
if not CONTROL:
    need(eventually(lambda: "ingest-history-lost" in c.warnings(pair[0]), 40), "the trio did not wait")
    c.command("nodes", "stop-waiting", pair[0], "--force")
need(c.ready(*c.nodes, seconds=40), "the nodes did not get ready")
time.sleep(10)
query = c.api("queries/q")[1]
say(c.api("tables/t/rows"), console.end, c.problems())
need(query["state"] != "running" or console.flows(20), "the windows did not go on")
conclude(query["state"] != "running" and f"nothing was lost, but the query is {query['state']}: {query['stopped_because']}")
