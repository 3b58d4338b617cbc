#!/usr/bin/env python3
"""A batch with a DOUBLE of -0.0 counts twice when `braid run` gets it from `braid export` and from a node's export. The control sends -1.0."""
from rig import *

SQL = "CREATE STREAM s (ts TIMESTAMP NOT NULL, d DOUBLE); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;"


def test(c):
    c.form()
    t = now() + 1000
    rows = [{"ts": t, "d": -1.0 if CONTROL else -0.0}, {"ts": t, "d": 2.5}]
    if c.send(list(c.ports), {"source": "p", "from": t, "until": t + 1, "last": True, "rows": rows})[0] != 200:
        unclear("no receipt")
    time.sleep(4)
    w = t // 1000
    exported = c.braid("export", "s", "all.jsonl", "--from", str(w), "--to", str(w))
    open(WORK + "/own.jsonl", "w").write(c.call("a-1", f"/v1/streams/s/batches?from={w}&to={w}")[1])
    ran = c.braid("run", "q.sql", "--input", "s=all.jsonl", "--input", "s@europe/a=own.jsonl")
    if exported.returncode or ran.returncode:
        unclear(exported.stderr + ran.stderr)
    mine, theirs = json.loads(ran.stdout)["rows"], c.windows_in_time("a-1", "q", w, w)[w]["rows"]
    (fine if mine == theirs else bug)(f"braid run gives {mine}, and the cluster {theirs}")


test(Cluster({"a": 3}, SQL, jit=True, patience=6))
