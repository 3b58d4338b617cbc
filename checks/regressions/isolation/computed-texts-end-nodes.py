#!/usr/bin/env python3
"""An analyst's query computes long texts from short rows. See computed-texts-end-nodes.md. In --control the texts are short."""
from rig import *

c = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT, t VARCHAR);"
            "CREATE QUERY bystander AS SELECT v, COUNT(*) AS n FROM HOP(TABLE s, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '60' SECOND)"
            " GROUP BY v, window_start, window_end ORDER BY n DESC, v LIMIT 5;", jit=True, patience=10).form()
rows = [{"v": v, "t": "a"} for v in range(1000)]
in_background(lambda: any(c.call(n, "/v1/streams/s/batches", {"source": "p", "rows": rows}, timeout=2)[0] == 200 for n in c.nodes), 0.5)
time.sleep(5)
filler = "a" * (2 if CONTROL else 250)
long = f"REPLACE(REPLACE(t, 'a', '{filler}'), 'a', '{filler}')"
admin, c.token = c.token, braid("token", "--role", "analyst").stdout.strip()
status, text = c.call("ams-1", "/v1/queries", "CREATE QUERY texts AS SELECT "
                      + ", ".join(f"MAX({long} || CAST(v + {k} AS VARCHAR)) AS c{k}" for k in range(20)) + " FROM s;")
c.token = admin
if status != 200:
    verdict(0 if status == 400 else 2, text)
deaths, began = 0, time.time()
while time.time() - began < 110:
    for node in c.nodes:
        if c.processes[node].poll() is not None:
            deaths += 1
            say(node, "exited with", c.processes[node].returncode, "; its note:", os.path.exists(node + "/data/crash-note") and text_of(node + "/data/crash-note"))
            c.start(node)
    time.sleep(0.5)
page = need(eventually(lambda: next((t for s, t in (c.call(n, "/v1/queries") for n in c.nodes) if s == 200), None)), "no node answers")
states = {q["name"]: (q["state"], q["stopped_because"]) for q in page["queries"]}
verdict(1 if deaths else 0, f"{deaths} deaths; {states}")
