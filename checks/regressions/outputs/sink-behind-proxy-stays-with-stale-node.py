#!/usr/bin/env python3
"""A sink reads through the manual's nginx. The node that it has reached is cut off from its peers for 40 s, and still answers HTTP.
--control gives the sink the nodes' own addresses, and cuts off the same node. It needs root and nftables, and makes its own network namespace."""
import os, sys
if "IN_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})
from rig import *

subprocess.run("ip link set lo up".split(), check=True)
database = Postgres()
cluster = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;", jit=True, patience=10).form()
# nginx gives its first request to its first server.
sink = tool("sink.log", "sink", "q", "--nodes", cluster.urls() if CONTROL else nginx(cluster.ports.values()), "--database", database.url)
need(eventually(lambda: len(database.windows("q")) > 5), "nothing was delivered")
peer = cluster.peers["ams-1"]
rules = "".join(f"{kind} {end} {peer} drop;" for kind in ("udp", "tcp") for end in ("sport", "dport"))
# The connections that the node itself has made.
for line in subprocess.run(["ss", "-Htnp"], capture_output=True, text=True).stdout.splitlines():
    near, far = (int(address.rsplit(":", 1)[1]) for address in line.split()[3:5])
    if f"pid={cluster.processes['ams-1'].pid}," in line:
        say("ams-1 has a connection from", near, "to", far)
        if far in cluster.peers.values():
            rules += f"tcp sport {near} drop; tcp dport {near} drop;"
subprocess.run(["nft", "-f", "-"], text=True, check=True, input="table inet cut { chain i { type filter hook input priority 0; %s }; }\n" % rules)
time.sleep(40)
say(cluster.request("ams-1", "/v1/queries/q/windows").read(400))
now = int(time.time()) - 2
cluster.windows("ams-2", "q", now, now, seconds=5)
behind = now - database.windows("q")[-1]
print(text_of("sink.log"))
verdict(int(behind > 10), f"the other nodes are on time, and the table is {max(behind, 0)} s behind them")
