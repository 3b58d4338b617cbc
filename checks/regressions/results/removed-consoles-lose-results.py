#!/usr/bin/env python3
"""The two console nodes are exchanged for new ones with `nodes add` and `nodes remove`, none forced, and kept results are lost.

--control waits 100 s before the first removal."""
import sys, time
from rig import *

SQL = """CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT, path VARCHAR);
CREATE QUERY routes AS SELECT k, MAX(path) AS path FROM HOP(TABLE m, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '100' SECOND) GROUP BY k;"""
c = Cluster({"ams": dict(nodes=3, consoles=False), "lon": dict(nodes=2, streams=[])}, SQL, ["m"], patience=5, heap="768m")
c.form()
rows = [{"k": k, "path": os.urandom(220).hex()} for k in range(8000)]
need(c.call("ams-1", "/v1/streams/m/batches", {"source": "feed", "rows": rows}, 30)[0] == 200, "the batch was refused")
first = now() // 1000 + 2
time.sleep(85)
need(c.command("query", "replace", "-", text="CREATE OR REPLACE QUERY routes AS SELECT COUNT(*) AS n FROM m;").returncode == 0, "not replaced")
last = first + 40
time.sleep(20)


def answer(node, window):
    try:
        reply = c.request(node, f"/v1/queries/routes/windows?from={window}", timeout=20)
        if reply.status != 200:
            return reply.status, reply.read().decode()
        end = time.time() + 20
        for line in reply:
            if line.startswith(b"event: end"):
                return 410, reply.readline().decode().strip()
            if line.startswith(b"event: window"):
                return 200, len(json.loads(next(x for x in reply if x.startswith(b"data:"))[5:])["rows"])
            if time.time() > end:
                return 0, "no window"
    except OSError as e:
        return 0, repr(e)


before = [answer("lon-1", w) for w in (first, last)]
need(before == [(200, 8000)] * 2, f"the old windows are not there at first: {before}")
for name in ("lon-3", "lon-4"):
    c.add_node("lon", name)
    c.save()
    need(c.command("nodes", "add", name).returncode == 0, "not added")
c.form("lon-3", "lon-4")
if CONTROL:
    time.sleep(100)
for name in ("lon-1", "lon-2"):
    need(eventually(lambda: c.api("ok-to-stop?nodes=" + name)[1].get("ok"), 240), "it may not stop: " + str(c.api("ok-to-stop?nodes=" + name)))
    need(eventually(lambda: c.command("nodes", "remove", name).returncode == 0, 60), "not removed")
    c.kill(name)
time.sleep(10)
after = [answer(node, w) for node in ("lon-3", "lon-4") for w in (first, last)]
say(after)
c.command("status")
if any(status == 410 for status, _ in after):
    verdict(1, f"windows that are two minutes old, with a retention of 24 h, are gone: {after}")
need(after == before * 2, "no clear answer")
verdict(0, "the new nodes have the old windows")
