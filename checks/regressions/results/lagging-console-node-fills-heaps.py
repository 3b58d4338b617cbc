#!/usr/bin/env python3
"""Two queries' results are each about 3.7 MB a window. One console node, whose link takes 250 Mbit/s, is paused for 60 s, and woken.
See lagging-console-node-fills-heaps.md. In the control nothing is paused."""
from rig import *

SQL = "".join(f"""CREATE QUERY {name} AS SELECT ts, prefix, as_path
         FROM HOP(TABLE route_changes, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND) ORDER BY ts {order} LIMIT 1800;"""
              for name, order in (("recent", "DESC"), ("older", "ASC")))
LAG = int(os.environ.get("LAG", 60))


def dead(c):
    return {node: p.poll() for node, p in c.processes.items() if p.poll() is not None}


def scenario(c):
    c.probe("ams", 45, "route_changes", lambda: {"prefix": "10.0.0.0/24", "kind": "announce", "as_path": os.urandom(1000).hex()})
    need(c.call("ams-1", "/v1/queries", "CREATE QUERY bystander AS SELECT COUNT(*) AS n FROM route_changes;")[0] == 200, "no query")
    skim(c, "lon-1", "recent")
    skim(c, "lon-2", "recent")
    time.sleep(14)
    need(c.flowing() and not dead(c), "windows did not flow at first")
    say("bytes a window:", c.seen["lon-2", "recent"][-1]["bytes"])
    if not CONTROL:
        c.pause("lon-1")
    time.sleep(LAG)
    need(not dead(c) and ("lon-2", "recent") not in c.behind(), f"the other node fell behind meanwhile: {c.behind()} {dead(c)} {c.ends}")
    say("waking lon-1")
    woke = now() // 1000
    c.resume("lon-1")
    eventually(lambda: dead(c) or c.ends, 20)
    eventually(lambda: dead(c) or c.ends or not c.behind(), 40)
    time.sleep(5)
    full = [node for node in c.nodes if "OutOfMemoryError" in open(node + ".log").read()]
    worst = max((w["got"] - 1000 * w["window"] - 1000 for w in c.seen["lon-2", "recent"] if w["window"] >= woke), default=None)
    words = f"exited: {dead(c)}; out of memory: {full}; ended: {c.ends}; behind: {c.behind()}; the healthy node's worst delay: {worst} ms"
    say(words)
    verdict(1 if full or dead(c) or c.ends or c.behind() else 0, words)


own_network()
cluster = Cluster({"ams": {"nodes": 3, "consoles": False}, "lon": {"nodes": 2, "streams": []}}, LANTERNET + SQL, places=PLACES)
cluster.java = "-XX:ActiveProcessorCount=2 -Xmx" + os.environ.get("HEAP", "384m")
subprocess.run(f"""tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 250mbit burst 256k quantum 60000 &&
    tc filter add dev lo parent 1: protocol ip u32 match ip dport {cluster.ports["lon-1"] + 1} 0xffff flowid 1:1""", shell=True, check=True)
cluster.run(scenario)
