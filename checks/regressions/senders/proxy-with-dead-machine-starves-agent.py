#!/usr/bin/env python3
"""An agent sends ten rows a second through the manual's nginx, and one of the site's three machines stops answering for 60 s (SIGSTOP).
Three more probes send to the nodes directly. --alone leaves those out, and then the windows fall behind instead.
--isolated cuts that node off from its peers instead, so that it answers 503. That needs root and nftables.
--control has the same fault, but gives the agent the nodes' own addresses."""
import os, sys
ISOLATED = "--isolated" in sys.argv
if ISOLATED and "IN_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "-", sys.executable, *sys.argv],
               {**os.environ, "IN_NAMESPACE": "1"})
from rig import *

columns = "ts TIMESTAMP NOT NULL, v BIGINT"
cluster = Cluster({"ams": 3}, f"CREATE STREAM s ({columns}); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;", jit=True, patience=10).form()
front = cluster.urls() if CONTROL else nginx(cluster.ports.values())
for k in range(0 if "--alone" in sys.argv else 3):
    launch([sys.executable, HOME + "/examples/probe.py", f"probe-{k}", "s", *cluster.urls().split(",")], "probes.log", stdin=subprocess.PIPE)
agent = tool("agent.log", "agent", "--format", "jsonl", "--stream", "s", "--columns", columns, "--to", front, "--site", "ams",
             "--spool", "spool", stdin=subprocess.PIPE, text=True)
need(eventually(lambda: "saved" in text_of("agent.log")), "the agent did not start")
first, written, delays = int(time.time()), 0, {}


def listen():
    for line in cluster.request("ams-1", f"/v1/queries/q/windows?from={first}", timeout=60):
        if line.startswith(b"id:"):
            delays[int(line[3:])] = time.time() - int(line[3:]) - 1


def trickle(seconds):
    global written
    for _ in range(seconds * 10):
        agent.stdin.write('{"v": 1}\n')
        agent.stdin.flush()
        written += 1
        time.sleep(0.1)


threading.Thread(target=listen, daemon=True).start()
trickle(8)
if ISOLATED:
    rules = "".join(f"{kind} {end} {cluster.peers['ams-3']} drop;" for kind in ("udp", "tcp") for end in ("sport", "dport"))
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input="table inet cut { chain i { type filter hook input priority 0; %s }; }\n" % rules)
else:
    os.killpg(cluster.processes["ams-3"].pid, signal.SIGSTOP)
stopped = int(time.time())
say("ams-3 is silent")
trickle(60)
ended = int(time.time())
os.killpg(cluster.processes["ams-3"].pid, signal.SIGCONT)
if ISOLATED:
    subprocess.run("nft delete table inet cut".split(), check=True)
agent.stdin.close()
agent.wait()
windows = cluster.windows("ams-1", "q", first, ended + 1)
counted = sum(event["rows"][0]["n"] for event in windows.values())
print(text_of("agent.log")[-300:])
seen = [delays[w] for w in range(stopped, ended) if w in delays]
late = sum(delay > 2 for delay in seen)
say("delay of every fifth window:", [round(delay, 1) for delay in seen[::5]])
verdict(0 if counted == written and late <= 3 else 1,
        f"{counted} of {written} rows count in a window; {late} of {len(seen)} windows missed the deadline, the worst took {max(seen):.1f} s")
