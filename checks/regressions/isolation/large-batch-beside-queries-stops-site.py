#!/usr/bin/env python3
"""Queries hold about 42% of each heap, which is within their half, and the nodes are otherwise idle. One of seven probes sends one large batch.
Results must go on, as in 0.5. With --reads, an export of a large batch and a question about a table of 5 MB must work instead.
The control leaves the queries' tables empty."""
import re
from rig import *

own_network()
MEBIBYTES, TABLES = 384, 6
SQL = f"""CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT);
CREATE STREAM big (ts TIMESTAMP NOT NULL, target VARCHAR, {", ".join(name + " BIGINT" for name in "abcdefghijkl")});
CREATE QUERY counts AS SELECT COUNT(*) AS n FROM big;
CREATE TABLE notes (k BIGINT, t VARCHAR, PRIMARY KEY (k));
""" + "".join(f"""CREATE STREAM keys{i} (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, t VARCHAR);
CREATE QUERY state{i} AS SELECT MAX(l.t) AS t FROM m JOIN TABLE(LATEST(TABLE keys{i}, DESCRIPTOR(ts), DESCRIPTOR(k))) l ON m.v = l.k;
""" for i in range(TABLES))
c = Cluster({"ams": 3}, SQL, heap=f"{MEBIBYTES}m", jit=True, patience=40)
c.home = os.environ.get("RELEASE", c.home)
c.form()
text = lambda length: os.urandom(length // 2).hex()
held = lambda: [int(float(re.search(r"^braid_query_memory_bytes (\S+)", c.call(node, "/metrics")[1], re.M)[1])) >> 20 for node in c.nodes]
ROWS = [{"target": f"10.{i % 250}.{i % 199}.1", "a": i, "b": i % 7, "c": 3, "d": i % 1000} for i in range(190_000)]

Probe(c, c.nodes, "sound", lambda: [{"v": -1}])
c.must("tables/notes/rows", json.dumps([{"k": k, "t": text(1000)} for k in range(5000)]))
first = this_window()
need(c.send(c.nodes, {"source": "early", "rows": ROWS}, stream="big")[0] == 200, "the large batch was not saved")
last, turn = this_window() + 1, 0
while not CONTROL and max(held()) < 0.45 * MEBIBYTES:
    need(turn < 400, "the queries did not grow")
    c.send(c.nodes, {"source": text(12), "rows": [{"k": turn * 1000 + k, "t": text(1000)} for k in range(1000)]}, stream=f"keys{turn % TABLES}")
    turn += 1
    time.sleep(0.1)
time.sleep(10)
say("the queries hold", held(), "MiB; problems:", c.problems())
if "--reads" in sys.argv:
    wrong = ["the question is refused"] if c.command("sql", "SELECT COUNT(*) FROM notes").returncode else []
    if not any(c.call(node, f"/v1/streams/big/batches?from={first}&to={last}")[0] == 200 for node in c.nodes):
        wrong.append("the export fails at every node")
    conclude(wrong)

console, bursts = Console(c, "ams-1", "counts"), []
for n in range(6):
    Probe(c, c.nodes, f"small-{n}", lambda: ROWS[:1], "big")
relay = Probe(c, c.nodes, "relay", lambda: bursts.pop() if bursts else ROWS[:1], "big", period=1)
need(console.flows(), "no windows came")
bursts.append(ROWS)
time.sleep(int(os.environ.get("WAIT", 45)))
behind, is_saved = this_window() - console.last(), any(len(batch["rows"]) > 1 and status == 200 for batch, status, _ in relay.sent)
conclude((behind > 20 or not is_saved) and f"results are {behind} s behind; the batch is saved: {is_saved}; its last refusal: {relay.trouble}")
