#!/usr/bin/env python3
"""`braid run` on an export must give the cluster's rows, or say `partial`. The query is an ASOF JOIN whose right row is older than the export.
--control: the export has that row."""
from rig import *

SQL = """CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT, kind VARCHAR);
CREATE QUERY q AS SELECT DISTINCT r.kind FROM s ASOF LEFT JOIN (SELECT ts, k, kind FROM s WHERE kind IS NOT NULL) r ON s.k = r.k AND s.ts >= r.ts;"""


def scenario(c):
    Probe(c, c.nodes, "p", lambda: [{"k": 1, "kind": None}], "s")
    began = this_window() + 2
    need(c.send(c.nodes, {"source": "router", "rows": [{"ts": began * 1000, "k": 1, "kind": "withdraw"}]})[0] == 200, "the route was refused")
    last = began + 6
    shown = c.windows("a-1", "q", last, last + 1)[last]
    need(c.braid("export", "s", "s.jsonl", "--from", str(began if CONTROL else began + 3), "--to", str(last)).returncode == 0, "the export failed")
    ran = json.loads(c.braid("run", "q.sql", "--input", "s=s.jsonl", "--to", str(last)).stdout.splitlines()[-1])
    verdict(int(ran["rows"] != shown["rows"] and not ran.get("partial")), f"the cluster gave {shown['rows']}, and braid run {ran}")


Cluster({"a": 3}, SQL).run(scenario)
