#!/usr/bin/env python3
"""Queries hold nearly their half of the smallest heap. The batches that take most memory must each be saved within 20 s and count once,
and the queries that gave way must come back with their tables whole. The control leaves those tables empty, but for one row."""
import re
from rig import *

own_network()
MEBIBYTES, TABLES, COLUMNS = 256, 6, 63
SQL = f"""CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT);
CREATE STREAM wide (ts TIMESTAMP NOT NULL, {", ".join(f"c{i} DOUBLE" for i in range(COLUMNS))});
CREATE STREAM texts (ts TIMESTAMP NOT NULL, a VARCHAR, b VARCHAR, c VARCHAR, d VARCHAR);
CREATE QUERY wide_rows AS SELECT COUNT(*) AS n, MIN(c0) AS least FROM wide;
CREATE QUERY texts_rows AS SELECT COUNT(*) AS n, MIN(a) AS least FROM texts;
""" + "".join(f"""CREATE STREAM keys{i} (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, t VARCHAR);
CREATE QUERY state{i} AS SELECT MAX(l.t) AS t FROM m JOIN TABLE(LATEST(TABLE keys{i}, DESCRIPTOR(ts), DESCRIPTOR(k))) l ON m.v = l.k;
""" for i in range(TABLES))
c = Cluster({"ams": 3}, SQL, heap=f"{MEBIBYTES}m", jit=True, patience=40).form()
text = lambda length: os.urandom(length // 2).hex()
held = lambda: [int(float(re.search(r"^braid_query_memory_bytes (\S+)", c.call(node, "/metrics")[1], re.M)[1])) >> 20 for node in c.nodes]
LARGEST = [("wide", [{f"c{i % COLUMNS}": -1e300 if i % 2 else 0.5} for i in range(58_000)]),
           ("texts", [dict.fromkeys("abcd", "x")] * 490_000),
           ("texts", [{"a": text(1000)} for _ in range(16_500)])]

Probe(c, c.nodes, "sound", lambda: [{"v": -1}])
for i in range(TABLES):
    c.send(c.nodes, {"source": "first", "rows": [{"k": -1, "t": "kept"}]}, stream=f"keys{i}")
turn = 0
while not CONTROL and max(held()) < 0.46 * MEBIBYTES:
    need(turn < 2000, "the queries did not grow")
    c.send(c.nodes, {"source": text(12), "rows": [{"k": turn * 500 + k, "t": text(1000)} for k in range(500)]}, stream=f"keys{turn % TABLES}")
    turn += 1
    time.sleep(0.1)
say("the queries hold", held(), "MiB")

for stream, rows in LARGEST:
    first, began = this_window(), time.time()
    status, reply = c.send(c.nodes, json.dumps({"source": "large", "rows": rows}, separators=(",", ":")), 20, stream=stream, headers={"Idempotency-Key": text(12)})
    if status != 200:
        bug(f"{len(rows)} rows of {stream} got {status} {reply}; dead: {c.exited()}")
    say(f"{len(rows)} rows of {stream} were saved after {time.time() - began:.1f} s")
    last = this_window() + 2
    count = sum(event["rows"][0]["n"] for event in c.windows_in_time("ams-1", stream + "_rows", first, last, 90).values())
    states = [c.windows_in_time("ams-1", f"state{i}", last, last, 90).get(last) for i in range(TABLES)]
    if count != len(rows) or c.exited() or not all(event and event["rows"] == [{"t": "kept"}] for event in states):
        bug(f"{count} of {len(rows)} rows count; dead: {c.exited()}; the other queries give {states}; {c.problems()}")
    say(f"all queries were past it after {time.time() - began:.1f} s, and hold", held(), "MiB")
    time.sleep(10)
fine(f"all were saved, and {len(c.logged('beside a large batch'))} stages gave way")
