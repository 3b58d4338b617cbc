#!/usr/bin/env python3
"""`braid site release` also gives up on probes that are not silent but are sending their backlog, so the rest of it counts in no window."""
import sys, time
from rig import *

SQL = "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY totals AS SELECT COUNT(*) AS n FROM m;"
c = Cluster({"ams": {}}, SQL, ["m"], patience=5).form()
nodes, start = list(c.ports), (now() // 1000 + 1) * 1000
console = Console(c, "ams-1", "totals", start // 1000)
state, receipts = {"cut": False, "done": False}, []


def post(batch):
    return eventually(lambda: (answer := c.call(random.choice(nodes), "/v1/streams/m/batches", batch))[0] == 200 and answer[1])


def probe(source):
    """A batch for each 250 ms. Its uplink carries ten a second."""
    post({"source": source, "from": min(now(), start) - 1, "until": start, "rows": []})
    until = start
    while not state["done"]:
        if state["cut"] or now() < until + 250:
            time.sleep(0.02)
            continue
        reply = post({"source": source, "from": until, "until": until + 250, "rows": [{"ts": until, "v": 1}]})
        until += 250
        receipts.append((now(), source, until, reply))
        time.sleep(0.1)


threads = [spawn(probe, f"p{k}") for k in range(4)]
need(eventually(lambda: len(console.windows) >= 5), "no windows")
say("the probes' uplink fails for 30 s")
state["cut"] = True
time.sleep(30)
state["cut"], back = False, now()
say("all four probes are back, and each gets several receipts a second for its backlog")
time.sleep(3)
need(len({source for at, source, _, _ in receipts if at > now() - 500}) == 4, "the probes are not all sending")
said = ""
if not CONTROL:
    said = need(c.command("site", "release", "ams").stdout.strip(), "no release")
need(eventually(lambda: min(max(u for _, s, u, _ in receipts if s == f"p{k}") for k in range(4)) > now() - 600), "the probes did not catch up")
state["done"] = True
after = [r for r in receipts if r[0] > back]
gap = max(b[0] - a[0] for k in range(4) for own in [[r for r in after if r[1] == f"p{k}"]] for a, b in zip(own, own[1:]))
late = [r for r in after if r[3]["late_windows"]]
empty = [w["window"] for w in console.windows if w["missing_sources"]]
say(f"longest time between two receipts of a probe: {gap} ms; windows with missing sources: {len(empty)}")
if late:
    verdict(1, f"{len(late)} of {len(after)} batches of probes that were sending all along are late, in {len({w for r in late for w in r[3]['late_windows']})} windows; the command said: {said}")
verdict(0, f"all {len(after)} batches counted")
