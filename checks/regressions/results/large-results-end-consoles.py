#!/usr/bin/env python3
"""An analyst's queries each give a large result for a few seconds. See large-results-end-consoles.md.
In --control the rows pass only the first query's filter."""
from rig import *

QUERIES, COLUMNS, NAME, ROWS = [int(os.environ.get(k, d)) for k, d in [("QUERIES", 45), ("COLUMNS", 40), ("NAME", 24), ("ROWS", 10000)]]
c = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY bystander AS SELECT COUNT(*) AS n FROM s;", jit=True, patience=10).form()
admin, c.token = c.token, braid("token", "--role", "analyst").stdout.strip()
columns = ", ".join(f"v + {k} AS {f'c{k}_'.ljust(NAME, 'n')}" for k in range(COLUMNS))
for q in range(QUERIES):
    sql = f"CREATE QUERY w{q} AS SELECT {columns} FROM s WHERE v > {10**9 + q if CONTROL and q else -1 - q};"
    need(eventually(lambda: c.call("ams-1", "/v1/queries", sql, 40)[0] == 200), "a query was refused")
c.token = admin
time.sleep(10)
start = int(time.time() * 1000)
hello = c.call("ams-1", "/v1/streams/s/batches", {"source": "p", "from": start - 1, "until": start, "rows": []})
end = (start // 1000 + 2) * 1000
time.sleep(end / 1000 - time.time())
# The site's only probe then falls silent, so that this window stays the newest.
say(c.call("ams-1", "/v1/streams/s/batches", {"source": "p", "from": start, "until": end, "rows": [{"ts": end - 1, "v": v} for v in range(ROWS)]}))
deaths, began = 0, time.time()
while time.time() - began < 150 and deaths < 3:
    for node in c.nodes:
        if c.processes[node].poll() is not None:
            deaths += 1
            say(node, "exited with", c.processes[node].returncode, [l[:200] for l in text_of(node + ".log").split("\n") if "OutOfMemory" in l][-1:])
            c.start(node)
    time.sleep(0.5)
page = eventually(lambda: next((t for s, t in (c.call(n, "/v1/queries") for n in c.nodes) if s == 200), None), 30)
stopped = page and {q["name"]: q["stopped_because"] for q in page["queries"] if q["state"] != "running"}
verdict(1 if deaths else 0, f"{deaths} deaths of nodes; stopped queries: {stopped}")
