#!/usr/bin/env python3
"""The only site of a stream loses its node, and is suspended. After the retention time, another site is given that stream.

--control waits as long, and then ends the wait by bringing the first site back."""
import sys, time
from rig import *

SQL = """CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT);
CREATE STREAM routes (ts TIMESTAMP NOT NULL, k BIGINT);
CREATE QUERY pings AS SELECT COUNT(*) AS n FROM m;
CREATE QUERY changes AS SELECT COUNT(*) AS n FROM routes;
CREATE QUERY known AS SELECT COUNT(*) AS n FROM LATEST(TABLE routes, DESCRIPTOR(ts), DESCRIPTOR(k));"""
c = Cluster({"ams": dict(nodes=3), "fra": dict(nodes=1, streams=["m", "routes"], consoles=False)}, SQL, ["m"], patience=5, retention="60s").form()
Probe(c, c.names("ams"), "a", lambda: [{"k": 1}])
dying = Probe(c, c.names("fra"), "f", lambda: [{"k": random.randrange(5)}], stream="routes")
consoles = {q: Console(c, "ams-1", q) for q in ("pings", "changes", "known")}
need(all(x.flows() for x in consoles.values()), "no windows")
time.sleep(3)
c.kill("fra-1")
time.sleep(10)
c.command("site", "suspend", "fra")
need(consoles["pings"].flows(30), "the other query did not go on")
held = consoles["changes"].last() + 1
need(eventually(lambda: c.call("ams-1", f"/v1/streams/m/batches?from={held + 10}&to={held + 11}")[0] == 410, 150), "nothing expired")
if CONTROL:
    c.start("fra-1")
    c.command("site", "resume", "fra")
    c.ready("fra-1")
else:
    c.site("ams")["streams"].append("routes")
    c.save()
    need(c.command("site", "add", "ams").returncode == 0, "the site did not gain the stream")
    Probe(c, c.names("ams"), "f2", lambda: [{"k": 7}], stream="routes")
time.sleep(30)
wrong = []
for name, x in consoles.items():
    numbers = [w["window"] for w in x.windows]
    say(name, "held at", held, x.windows[-1], x.status, x.end, x.refusal)
    if x.end or x.refusal or numbers != list(range(numbers[0], numbers[-1] + 1)) or x.last() < now() // 1000 - 5:
        wrong.append((name, x.end or x.refusal or x.status))
verdict(1, f"the queries did not go on: {wrong}") if wrong else verdict(0, "all queries went on with no gap")
