#!/usr/bin/env python3
"""One trio whose members refuse requests (bulk uploads, then full disks), beside probes and keyed one-offs. Checks receipts against windows."""
import collections, itertools, multiprocessing
from rig import *
own_network()
PATH, ids, answers, saved, stop = "/v1/streams/measurements/batches", itertools.count(1), collections.Counter(), [], []

def scenario(c):
    N = c.nodes
    def deliver(batch, turn, headers={}):
        while True:
            status, reply = c.call(N[turn % 3], PATH, batch, 3.5, headers=headers); answers[status] += 1
            if status not in (0, 429, 503): saved.append((batch, status, reply, now())); return turn
            turn += 1; time.sleep(1 if status else 0)
    def probe(k):
        until, turn = now(), k; begin, count = until - 1, 0
        while True:
            last = bool(stop)
            turn = deliver({"rows": [{"ts": random.randrange(begin, until), "k": 1, "x": next(ids)} for _ in range(count)], "source": f"p{k}", "from": begin, "until": until, "last": last}, turn)
            if last: return
            time.sleep(.2); begin, until, count = until, now(), 300
    def keyed():
        while not stop: deliver({"source": "hand", "rows": [{"k": 2, "x": next(ids)}]}, random.randrange(3), {"Idempotency-Key": str(next(ids))}); time.sleep(.1)
    def bulk(nodes, seconds):
        body, end = ('{"source":"bulk","rows":[' + ",".join(['{"k":3,"x":1}'] * 300000) + '],"from":5,"until":1}').encode(), time.time() + seconds
        def upload(node):
            while time.time() < end: c.call(node, PATH, body, 5); time.sleep(.05)
        for node in nodes * 24: spawn(upload, node)
        time.sleep(seconds + 1)
    first = now() // 1000 + 3
    for k in range(6): spawn(probe, k)
    spawn(keyed); spawn(keyed); c.watch(N[0], "q", first); time.sleep(6)
    for nodes in (N[:1], N[1:], N):
        p = multiprocessing.get_context("fork").Process(target=bulk, args=(nodes, 7)); p.start(); p.join(); time.sleep(2); say("bulk", nodes, dict(answers))
    for node in N[:2]:
        subprocess.run(["dd", "if=/dev/zero", f"of={node}/filler", "bs=64k"], capture_output=True)
        for _ in range(12): c.call(node, PATH, {"source": "old", "rows": [{"ts": first * 1000 - 9000 - i % 999, "k": 4, "x": random.getrandbits(62)} for i in range(60000)]}, 3)
        time.sleep(5); say("full", node, dict(answers))
    for node in N[:2]: os.remove(node + "/filler")
    time.sleep(8); stop.append(1); time.sleep(7); need(c.flowing(20), "windows are held")
    late = [(b["source"], r["late_windows"]) for b, s, r, _ in saved if s == 200 and any(w >= first for w in r["late_windows"])]
    want, got = collections.Counter(), collections.Counter()
    for b, s, r, _ in saved:
        for row in b["rows"] if s == 200 else ():
            if "ts" in row and row["ts"] // 1000 >= first and row["ts"] // 1000 not in r["late_windows"]: want[row["ts"] // 1000, 1] += row["x"]
    c.watch(N[1], "q", first - 8); time.sleep(2)
    for e in c.seen[N[0], "q"]:
        for row in e["rows"]:
            if row["k"] == 1: got[e["window"], 1] += row["x"]
    hand = sum(row["x"] for e in c.seen[N[1], "q"] for row in e["rows"] if row["k"] == 2) - sum(b["rows"][0]["x"] for b, s, _, _ in saved if b["source"] == "hand" and s == 200)
    verdict(int(bool(late or want != got or hand)), f"answers {dict(answers)}, late {late[:8]}, windows equal {want == got}, one-offs differ by {hand}")

c = Cluster({"ams": 3}, NUMBERS + "CREATE QUERY q AS SELECT k, SUM(x) AS x FROM measurements GROUP BY k;")
for n in c.nodes: os.mkdir(n); subprocess.run(["mount", "-t", "tmpfs", "-o", "size=160m", "tmpfs", n], check=True); open(n + ".img", "w")
c.run(scenario)
