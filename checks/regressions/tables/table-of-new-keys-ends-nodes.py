#!/usr/bin/env python3
"""A LATEST table gets 10 MB of new keys a second. See table-of-new-keys-ends-nodes.md. In --control the keys repeat."""
from rig import *
import itertools

c = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, t VARCHAR);"
            "CREATE QUERY bystander AS SELECT COUNT(*) AS n FROM s;"
            "CREATE QUERY q AS SELECT MAX(t) AS t, COUNT(*) AS n FROM LATEST(TABLE s, DESCRIPTOR(ts), DESCRIPTOR(k));", jit=True, patience=10).form()
keys = itertools.cycle(range(1000)) if CONTROL else itertools.count()


def send():
    rows = [{"k": k, "t": f"{k:02000}"} for k in itertools.islice(keys, 1000)]
    any(c.call(n, "/v1/streams/s/batches", {"source": "p", "rows": rows}, timeout=5)[0] == 200 for n in c.nodes)


in_background(send, 0.15)
deaths, began = 0, time.time()
while time.time() - began < 130:
    for node in c.nodes:
        if c.processes[node].poll() is not None:
            deaths += 1
            say(node, "exited with", c.processes[node].returncode)
            c.start(node)
    time.sleep(0.5)
saved = {n: sorted(os.path.basename(d)[-4:] for d in glob.glob(n + "/data/tables/*/*") if os.listdir(d)) for n in c.nodes}
verdict(1 if deaths else 0, f"{deaths} deaths after {next(keys)} keys; checkpoints: {saved}")
