#!/usr/bin/env python3
"""A cluster of one site is copied while it runs, saves the agent's rows for five more seconds, and goes back to the copies. The agent runs
throughout. The site must not answer as if it had had no rows. The control starts on the nodes' own disks, and must go on by itself."""
from rig.layout import *

own_network()
c = Cluster({"a": 3}, TOTALS, patience=6)
c.form()
agent = tool("agent.log", "agent", "--to", c.urls(), "--stream", "s", "--columns", "ts TIMESTAMP NOT NULL, v BIGINT, t VARCHAR",
             "--format", "jsonl", "--site", "a", "--source", "p", "--spool", "spool", stdin=subprocess.PIPE)


def feed():
    while agent.poll() is None:
        agent.stdin.write(b'{"v": 1, "t": ""}\n')
        agent.stdin.flush()
        time.sleep(0.1)


spawn(feed)
console = Console(c, "a-1", "q")
rows_in = lambda first, last: sum(row["n"] for event in console.windows if first <= event["window"] <= last for row in event["rows"])
need(eventually(lambda: rows_in(0, this_window()) > 20, 60), "no rows came")
c.pause(*c.nodes)
for node in c.nodes:
    subprocess.run(["cp", "-a", c.data(node), node + ".copy"], check=True)
c.resume(*c.nodes)
first, last = this_window() + 1, this_window() + 4
need(eventually(lambda: console.last() > last + 1, 30) and rows_in(first, last), "no rows were counted after the copies")
c.kill(*c.nodes)
if not CONTROL:
    c.wipe(*c.nodes)
    for node in c.nodes:
        subprocess.run(["cp", "-a", node + ".copy", c.data(node)], check=True)
c.start(*c.nodes)
lost = eventually(lambda: all("ingest-history-lost" in c.warnings(node) for node in c.nodes), 25)
status, batches = c.export("a-3", first, last)
say("export:", status, "warnings:", warnings(c))
if CONTROL:
    conclude((lost or status != 200 or not console.flows(30)) and "the site did not go on from its own disks")
conclude(not lost and f"{rows_in(first, last)} acknowledged rows are gone with no warning, and their export got {status}")
