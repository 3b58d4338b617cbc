#!/usr/bin/env python3
"""A member that was replaced gets a seat again. Batches in its old log that never got a receipt then oust acknowledged ones, at all three members. No disk is touched."""
import sys, time
from rig import *

SQL = "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY totals AS SELECT COUNT(*) AS n FROM m;"
c = Cluster({"ams": dict(nodes=5)}, SQL, ["m"], patience=5).form()
sources, start = [f"p{k}" for k in range(20)], (now() // 1000 + 1) * 1000
time.sleep(5)


def batch(source, seconds):
    return {"source": source, "from": start, "until": start + 1000 * seconds, "last": True, "rows": [{"ts": start + 1000 * s, "v": s} for s in range(seconds)]}


def post(nodes, body):
    return need(eventually(lambda: (a := c.call(random.choice(nodes), "/v1/streams/m/batches", body))[0] not in (0, 429, 503) and a), "no answer")


def saved(node):
    text = need(eventually(lambda: (a := c.call(node, f"/v1/streams/m/batches?from={start // 1000}&to={start // 1000 + 1}"))[0] == 200 and [a[1]]), "no export")[0]
    return {line["source"] for line in map(json.loads, text.splitlines()) if line["until"] == start + 2000}


def settle():
    need(eventually(lambda: not [p for p in c.problems("ams-2") if p[0].startswith("ingest") or p[0] == "no-placer"]), "the trio did not settle")


def nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


say("ams-1 loses its links to the other nodes, stores a batch of each source with no receipt, and dies")
peer = c.ports["ams-1"] + 1
nft(f"table inet tools{peer} {{ chain i {{ type filter hook input priority 0; meta l4proto {{ tcp, udp }} th dport {peer} drop; meta l4proto {{ tcp, udp }} th sport {peer} drop;"
    f" tcp dport {{ {', '.join(str(c.ports[n] + 1) for n in c.ports)} }} drop; }}; }}")
try:
    answers = []
    for thread in [] if CONTROL else [spawn(lambda s: answers.append(c.call("ams-1", "/v1/streams/m/batches", batch(s, 1))[0]), s) for s in sources]:
        thread.join()
    c.kill("ams-1")
finally:
    nft(f"delete table inet tools{peer}")
need(200 not in answers, "a batch got a receipt")
need(eventually(lambda: c.command("nodes", "replace", "ams-1", "--with", "ams-4", "--at", "ams-2").returncode == 0), "no replacement")
settle()
say("the sources restart, and send what they have by now as one batch each")
for source in sources:
    need(post(["ams-2", "ams-3", "ams-4"], batch(source, 2))[0] == 200, "no receipt")
    time.sleep(0.1)
need(len(saved("ams-2")) == len(sources), "not exported")
say("ams-1 is mended, and gets its seat back")
c.start("ams-1")
need(c.ready("ams-1"), "ams-1 is not ready")
c.command("nodes", "undrain", "ams-1", "--at", "ams-2")
need(eventually(lambda: c.command("nodes", "replace", "ams-4", "--with", "ams-1", "--at", "ams-2").returncode == 0), "no replacement")
settle()
time.sleep(10)
left = {node: saved(node) for node in ("ams-1", "ams-2", "ams-3")}
say("acknowledged and exported:", {node: len(found) for node, found in left.items()})
lost = [s for s in sources if all(s not in found for found in left.values())]
if lost:
    verdict(1, f"{len(lost)} of {len(sources)} acknowledged batches are gone from every member's export; a resend gets {post(['ams-2'], batch(lost[0], 2))}")
verdict(0, "every acknowledged batch is still there")
