#!/usr/bin/env python3
"""A site is suspended for a while, as for maintenance. The span is exported and run. --control suspends nothing."""
from rig import *

cluster = Cluster({site: dict(region="r-" + site) for site in ("ams", "fra")}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY q AS SELECT site, COUNT(*) AS n FROM s GROUP BY site;", jit=True, patience=10).form()
time.sleep(3)
first = int(time.time())


def send(seconds):
    for _ in range(seconds):
        for node in "ams-1", "fra-1":
            status, text = cluster.call(node, "/v1/streams/s/batches", {"source": node, "rows": [{"v": 1}]})
            need(status == 200, text)
        time.sleep(1)
    say("fra's last receipt:", text)


send(3)
if not CONTROL:
    done = braid("site", "suspend", "fra")
    need(done.returncode == 0, done.stdout + done.stderr)
send(10)
if not CONTROL:
    need(braid("site", "resume", "fra").returncode == 0, "no resume")
send(8)
last = int(time.time()) - 1
live = cluster.windows("ams-1", "q", first, last)
exported = braid("export", "s", "s.jsonl", "--from", str(first), "--to", str(last))
need(exported.returncode == 0, exported.stderr)
ran = braid("run", "q.sql", "--input", "s=s.jsonl", "--from", str(first), "--to", str(last))
need(ran.returncode == 0, ran.stderr)
said = exported.stdout + exported.stderr + ran.stderr
say("the tools said:", said)
differing = [(e["window"], live[e["window"]]["rows"], e["rows"]) for e in map(json.loads, ran.stdout.splitlines()) if e["rows"] != live[e["window"]]["rows"]]
verdict(1 if differing and "fra" not in said else 0, f"{len(differing)} windows differ; the first (window, cluster, run): {differing[:1]}")
