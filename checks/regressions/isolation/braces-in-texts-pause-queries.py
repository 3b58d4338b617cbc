#!/usr/bin/env python3
"""A query holds a third of the smallest heap. Every few seconds a source sends 2,000 log lines, whose messages are JSON in a text.
They fit with ease, so no query may pause for them. The control's messages have round brackets in place of braces."""
import re
from rig import *

own_network()
MEBIBYTES = int(os.environ.get("MEBIBYTES", 256))
SQL = f"""CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT);
CREATE STREAM logs (ts TIMESTAMP NOT NULL, message VARCHAR, {", ".join(f"c{i} {'VARCHAR' if i % 2 else 'BIGINT'}" for i in range(30))});
CREATE STREAM names (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, t VARCHAR);
CREATE QUERY named AS
    SELECT MAX(l.t) AS t FROM m JOIN TABLE(LATEST(TABLE names, DESCRIPTOR(ts), DESCRIPTOR(k))) l ON m.v = l.k;"""
c = Cluster({"ams": 3}, SQL, heap=f"{MEBIBYTES}m", jit=True).form()
held = lambda: [int(float(re.search(r"^braid_query_memory_bytes (\S+)", c.call(node, "/metrics")[1], re.M)[1])) >> 20 for node in c.nodes]
Probe(c, c.nodes, "sound", lambda: [{"v": -1}])
c.send(c.nodes, {"source": "first", "rows": [{"k": -1, "t": "kept"}]}, stream="names")
for turn in range(2000):
    if max(held()) >= MEBIBYTES / 3:
        break
    c.send(c.nodes, {"source": f"names-{turn}", "rows": [{"k": turn * 500 + k, "t": os.urandom(500).hex()} for k in range(500)]}, stream="names")
    time.sleep(0.1)
time.sleep(15)
console = Console(c, "ams-1", "named")
need(console.flows(), "no windows flow")
say("the query holds", held(), "MiB")

message = json.dumps([{"hop": hop, "host": f"router-{hop}.example.net", "ms": 12} for hop in range(70)])
if CONTROL:
    message = message.replace("{", "(").replace("}", ")")
body, first = json.dumps({"source": "shipper", "rows": [{"message": message, "c0": n} for n in range(2000)]}), this_window()
for turn in range(12):
    status, reply = c.send([c.nodes[turn % 3]], body, stream="logs", headers={"Idempotency-Key": str(turn)})
    if c.exited():
        bug(f"batch {turn} ended {c.exited()}: {c.logged('OutOfMemory')[:1]}; {c.logged('beside a large batch')[:1]}")
    need(status == 200, f"a batch of {len(body)} bytes got {status} {reply}")
    time.sleep(2)
last = this_window()
eventually(lambda: console.last() >= last, 90)
events = [event for event in console.windows if first <= event["window"] <= last]
paused, worst = c.logged("beside a large batch"), max(event["got"] - 1000 * (event["window"] + 1) for event in events)
say(f"{len(body)} bytes a batch; {len(events)} of {last - first + 1} windows came, {sum(event['late'] for event in events)} late, the worst after {worst} ms")
if c.exited() or any(event["rows"] != [{"t": "kept"}] for event in events):
    bug(f"dead: {c.exited()}, or windows are wrong")
conclude(paused and f"{len(paused)} pauses, as in {paused[0]}; {c.problems()}")
