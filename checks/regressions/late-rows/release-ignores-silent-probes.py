#!/usr/bin/env python3
"""`braid site release` exits 0 and releases nobody if the silent probes have lately sent one long batch, such as a backlog."""
import sys, time
from rig import *

SQL = "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY totals AS SELECT COUNT(*) AS n FROM m;"
c = Cluster({"ams": {}}, SQL, ["m"], patience=5).form()
nodes, sources = list(c.ports), [f"p{k}" for k in range(4)]
console = Console(c, "ams-1", "totals")
need(console.flows(), "no windows")


def post(source, begin, until):
    batch = {"source": source, "from": begin, "until": until, "rows": [{"ts": until - 1, "v": 1}]}
    need(eventually(lambda: c.call(random.choice(nodes), "/v1/streams/m/batches", batch)[0] == 200), "no receipt")


say("four probes come up, send what they have gathered as one batch, go on for a second, and die")
until = now()
for source in sources:
    post(source, until - (250 if CONTROL else 240_000), until)
for _ in range(4):
    time.sleep(0.25)
    begin, until = until, now()
    for source in sources:
        post(source, begin, until)
time.sleep(20)
need(console.last() < now() // 1000 - 15, "the site does not wait")
c.command("status")
release = c.command("site", "release", "ams")
if console.flows(30):
    verdict(0, "the windows flow again")
verdict(1, f"the windows are still held 30 s after `site release`, which exited {release.returncode} and said: {release.stdout.strip()}")
