#!/usr/bin/env python3
"""The link between a site's only agent and its three nodes drops all packets for 28 s, from the middle of a 6 MB upload.
--control has the same cut and the same burst, but the cut begins a second before the burst.
The upload stalls for 2 s before the cut, so that its hedge is under way too.
--nginx sends through the manual's nginx, with no such stall; that shows the bug in only about half of the runs.
It needs root and nftables, and runs in a network namespace of its own."""
import os, sys
if "IN_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})
from rig import *

subprocess.run("ip link set lo up mtu 1500".split(), check=True)
columns = "ts TIMESTAMP NOT NULL, t VARCHAR"
cluster = Cluster({"ams": 3}, f"CREATE STREAM s ({columns}); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;", jit=True, patience=10).form()
direct = "--nginx" not in sys.argv
front = cluster.urls() if direct else nginx(cluster.ports.values())
number = "{%s}" % ",".join(url.split(":")[2].split("/")[0] for url in front.split(","))
agent = tool("agent.log", "agent", "--format", "jsonl", "--stream", "s", "--columns", columns, "--to", front, "--spool", "spool",
             stdin=subprocess.PIPE, text=True)
need(eventually(lambda: "saved" in text_of("agent.log")), "the agent did not start")
first, written = int(time.time()), 0


def write(count, size):
    global written
    agent.stdin.write("".join(json.dumps({"t": os.urandom(size // 2).hex()}) + "\n" for _ in range(count)))
    agent.stdin.flush()
    written += count


def trickle(seconds):
    for _ in range(seconds * 10):
        write(1, 10)
        time.sleep(0.1)


def drop(rules):
    subprocess.run(["nft", "-f", "-"], text=True, check=True,
                   input="table inet cut { chain i { type filter hook input priority 0; %s }; }\n" % rules)


trickle(6)
everything = f"tcp dport {number} drop; tcp sport {number} drop;"
if CONTROL:
    drop(everything)
    time.sleep(1)
elif direct:
    drop(f"tcp dport {number} meta length > 1000 drop;")
else:
    drop(f"tcp dport {number} quota over 100 kbytes drop;")  # the cut begins 100 kB into the upload
say("burst and cut")
write(600, 10000)
trickle(2 if direct else 1)
drop(everything)
trickle(26 if direct else 27)
subprocess.run("nft delete table inet cut".split(), check=True)
say("healed")
trickle(30)
agent.stdin.close()
agent.wait()
windows = cluster.windows("ams-1", "q", first, int(time.time()))
counted = sum(event["rows"][0]["n"] for event in windows.values())
print(text_of("agent.log"), *(line[:220] for node in cluster.nodes for line in text_of(node + ".log").splitlines() if "ave up" in line or "iven up" in line))
need(agent.returncode in (0, 1), "the agent failed")
verdict(0 if counted == written else 1, f"{counted} of {written} rows count in a window")
