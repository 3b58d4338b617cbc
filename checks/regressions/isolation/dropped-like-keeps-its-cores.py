#!/usr/bin/env python3
"""An analyst creates queries with a costly LIKE, and they are dropped. See dropped-like-keeps-its-cores.md. In --control the pattern is short."""
from rig import *

c = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT, t VARCHAR); CREATE QUERY bystander AS SELECT COUNT(*) AS n FROM s;", jit=True, patience=10).form()
rows = [{"v": v, "t": "a"} for v in range(50)]
in_background(lambda: any(c.call(n, "/v1/streams/s/batches", {"source": "p", "rows": rows}, timeout=2)[0] == 200 for n in c.nodes), 0.5)
c.token = braid("token", "--role", "analyst").stdout.strip()
time.sleep(4)
long = "REPLACE(REPLACE(t, 'a', '{0}'), 'a', '{0}')".format("a" * 250)
for k in range(int(os.environ.get("QUERIES", 12))):
    status, text = c.call("ams-1", "/v1/queries", f"CREATE QUERY q{k} AS SELECT COUNT(*) AS n FROM s WHERE {long} LIKE '%{'a_' * (1 if CONTROL else 15000)}b%';")
    need(status == 200, text)
    time.sleep(3)
    need(c.call("ams-1", f"/v1/queries/q{k}", method="DELETE")[0] == 200, "not dropped")


def cpu_seconds():
    return sum(int(field) for p in c.processes.values() for field in text_of(f"/proc/{p.pid}/stat").split()[13:15]) / os.sysconf("SC_CLK_TCK")


time.sleep(45)
before, first = cpu_seconds(), int(time.time()) + 1
late = sum(event["late"] for event in c.windows("ams-1", "bystander", first, first + 19).values())
cores = (cpu_seconds() - before) / (time.time() - first + 1)
verdict(1 if cores > 1.5 else 0, f"a minute after the last drop, the nodes use {cores:.1f} cores; {late} of the bystander's 20 windows are late")
