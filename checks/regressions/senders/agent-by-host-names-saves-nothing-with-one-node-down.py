#!/usr/bin/env python3
"""ams has three nodes, and lends two to the one-node site fra. An agent of ams knows its three nodes by other names than the
cluster file's (localhost for 127.0.0.1), and names no site. It works, until it starts while the third node is down.
--control: the agent has the cluster file's spelling."""
from rig import *

def scenario(c):
    lent = [n for n in c.at["ams"] if c.call(n, "/v1/streams/measurements/batches?site=fra", {"source": "s", "rows": []})[0] != 421]
    need(len(lent) == 2, f"fra borrows {lent}")
    to = ",".join(f"http://{'127.0.0.1' if CONTROL else 'localhost'}:{c.ports[n]}" for n in c.at["ams"])
    os.environ["BRAID_TOKEN"] = c.token
    def agent(source):
        return c.command("agent", "--format", "jsonl", "--stream", "measurements", "--source", source, "--spool", "spool", "--to", to,
                         text='{"target": "192.0.2.7", "rtt_us": 5}\n').returncode
    need(agent("before") == 0, "the agent fails with every node up")
    c.kill(next(n for n in c.at["ams"] if n not in lent))
    verdict(1, "with one node of three down, the agent saved nothing") if agent("during") else verdict(0, "the agent's row was saved")

Cluster({"ams": 3, "fra": 1}, LANTERNET, places=PLACES).run(scenario)
