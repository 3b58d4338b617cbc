#!/usr/bin/env python3
"""fra has one node and borrows two of ams. Its agent lists those three. One borrowed member is replaced, and the agent restarts.
The two nodes that are still right refuse it. --control: nothing is replaced."""
from rig import *

def scenario(c):
    takes = lambda n: c.call(n, "/v1/streams/measurements/batches?site=fra", {"source": "s", "rows": []})[0]
    lent = [n for n in c.at["ams"] if takes(n) != 421]
    need(len(lent) == 2 and "ams-4" not in lent, f"fra borrows {lent}")
    to = ",".join(f"http://127.0.0.1:{c.ports[n]}" for n in ["fra-1", *lent])
    os.environ["BRAID_TOKEN"] = c.token
    agent = lambda: c.command("agent", "--format", "jsonl", "--stream", "measurements", "--spool", "spool", "--site", "fra", "--to", to, text='{"target": "192.0.2.7"}\n').returncode
    need(agent() == 0, "the agent fails at first")
    if not CONTROL:
        c.command("nodes", "replace", lent[0], "--with", "ams-4")
        need(eventually(lambda: takes(lent[0]) == 421 and takes("ams-4") == 200, 40), "the seat did not move")
    verdict(1, "the agent is refused, though two of its three nodes are right") if agent() else verdict(0, "the agent's row was saved")

Cluster({"ams": 5, "fra": 1}, LANTERNET, places=PLACES).run(scenario)
