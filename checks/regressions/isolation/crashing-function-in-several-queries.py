#!/usr/bin/env python3
"""Four queries call one function, which ends the JVM on one row. See crashing-function-in-several-queries.md.
In --control only one query calls it. QUERIES sets another number."""
from rig import *

callers = int(os.environ.get("QUERIES", 1 if CONTROL else 4))
functions("F", "public class F { @UserFunction public static long crash(long x) { if (x == 13) Runtime.getRuntime().halt(1); return x; } }")
c = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT); CREATE FUNCTION crash AS 'F.crash';"
            "CREATE QUERY plain AS SELECT COUNT(*) AS n FROM s;"
            + "".join(f"CREATE QUERY q{k} AS SELECT MAX(crash(v) + {k}) AS n FROM s;" for k in range(callers)), jit=True, patience=10).form()


def send(value):
    return any(c.call(n, "/v1/streams/s/batches", {"source": "p", "rows": [{"v": value}]}, timeout=2)[0] == 200 for n in c.nodes)


time.sleep(5)
need(send(1), "nothing was saved")
send(13)
deaths, began = 0, time.time()
last_death, due = began, {}
while time.time() - last_death < 25 and time.time() - began < 150:
    for node in c.nodes:
        if c.processes[node].poll() is not None and node not in due:
            deaths, last_death, due[node] = deaths + 1, time.time(), time.time() + 2  # RestartSec of deploy/braid.service
        if time.time() > due.get(node, 1e99):
            del due[node]
            c.start(node)
    time.sleep(0.2)
states = {query["name"]: query["state"] for query in c.must("queries")["queries"]}
wanted = {"plain": "running", **{f"q{k}": "stopped" for k in range(callers)}}
conclude((deaths or states != wanted) and f"callers: {callers}; {deaths} deaths; {states}")
