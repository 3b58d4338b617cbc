#!/usr/bin/env python3
"""A site has four nodes. An agent sends through the manual's nginx to the three that form the trio, until
`braid nodes replace` gives one seat to the fourth. --control gives the agent those three nodes' own addresses instead."""
from rig import *

columns = "ts TIMESTAMP NOT NULL, v BIGINT"
cluster = Cluster({"ams": 4}, f"CREATE STREAM s ({columns}); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;", jit=True, patience=10).form()
trio = cluster.nodes[:3]
front = cluster.urls(trio) if CONTROL else nginx([cluster.ports[n] for n in trio])
agent = tool("agent.log", "agent", "--format", "jsonl", "--stream", "s", "--columns", columns, "--to", front, "--site", "ams",
             "--spool", "spool", stdin=subprocess.PIPE, text=True)


def trickle():
    with contextlib.suppress(OSError):
        while True:
            agent.stdin.write('{"v": 1}\n')
            agent.stdin.flush()
            time.sleep(0.1)


threading.Thread(target=trickle, daemon=True).start()
need(eventually(lambda: "saved" in text_of("agent.log")), "the agent did not start")
done = braid("nodes", "replace", "ams-3", "--with", "ams-4")
say(done.returncode, done.stdout, done.stderr)
need(done.returncode == 0, "the replacement was refused")
eventually(lambda: agent.poll() is not None, 25)
print(text_of("agent.log")[-800:])
verdict(0 if agent.poll() is None else 1, f"the agent's exit status is {agent.poll()}")
