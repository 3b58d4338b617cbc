#!/usr/bin/env python3
"""stopped-upgrade.py RELEASE [RETENTION]: a burst of rows stops three queries in the built checkout RELEASE. Two of them have a LATEST table.
The cluster is upgraded beside a running sink, and the queries are mended. They must keep their keys, and, with the default retention, skip no window."""
from rig import *

release, retention = (sys.argv + ["24h"])[1:3]
PAIRS = "SELECT COUNT(*) AS pairs FROM burst a FULL JOIN burst b ON a.k = b.k AND a.v <= b.v"
SOURCES = {"plain": "m", "shared": "LATEST(TABLE m, DESCRIPTOR(ts), DESCRIPTOR(k))", "summed": "LATEST(TABLE most, DESCRIPTOR(ts), DESCRIPTOR(k))"}
text = lambda name, pairs: f"QUERY {name} AS SELECT n, pairs FROM (SELECT COUNT(*) AS n FROM {SOURCES[name]}) CROSS JOIN ({pairs});"
database = Postgres()
c = Cluster({"ams": 3}, """CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL); CREATE STREAM burst (ts TIMESTAMP NOT NULL, k BIGINT, v BIGINT);
CREATE VIEW most AS SELECT THIS_SECOND() AS ts, k, COUNT(*) AS v FROM m GROUP BY k; CREATE QUERY sound AS SELECT COUNT(*) AS n FROM m;""", retention=retention)
c.home = release
c.form()
for name in SOURCES:
    c.must("queries", "CREATE " + text(name, PAIRS))
time.sleep(5)
sinks = [tool(name + ".log", "sink", name, "--nodes", c.urls(), "--database", database.url) for name in [*SOURCES, "sound"]]
keys = iter(range(10**9))
probe = Probe(c, c.nodes, "p", lambda: [{"k": next(keys)}])
time.sleep(10 if retention == "24h" else 70)
c.must("streams/burst/batches", {"source": "burst", "rows": [{"k": 1, "v": v} for v in range(16000)]})
need(eventually(lambda: all(c.must("queries/" + name)["state"] == "stopped" for name in SOURCES), 120), "the queries were not stopped")
time.sleep(5)
c.stop()
c.home = HOME
c.form()
time.sleep(15 if retention == "24h" else 100)
wrong = []
for name in SOURCES:
    status, reply = c.api("queries", "CREATE OR REPLACE " + text(name, "SELECT COUNT(*) AS pairs FROM burst"))
    if status != 200:
        bug(f"the mend of {name} gets {status} {reply}")
time.sleep(5)
probe.stop()
last, rows = this_window(), counted([probe])
for name, sink in zip([*SOURCES, "sound"], sinks):
    if sink.poll() is not None:
        say(text_of(sink.log)[-300:])
        tool(name + ".log", "sink", name, "--nodes", c.urls(), "--database", database.url)
    wanted = lambda window: sum(len(some) for w, some in rows.items() if (w < window if name in ("shared", "summed") else w == window))
    events = c.windows("ams-1", name, min(rows) if retention == "24h" else last - 2, last)
    wrong += [(event, wanted(window)) for window, event in events.items() if event["rows"][0]["n"] != wanted(window)][:2]
    if retention == "24h" or name == "sound":
        if not eventually(lambda: last in database.windows(name), 30) or faults_of(database.windows(name)):
            wrong.append(f"the sink of {name} lacks windows")
    say(name, len(events), "windows")
conclude(wrong)
