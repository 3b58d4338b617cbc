#!/usr/bin/env python3
"""Sources with long names fill the trio's limit. Known sources and one-offs must still be saved, also after a member restarts. The control sends few."""
from rig import *
A = ["a-1", "a-2", "a-3"]
def test(c):
    c.form(); count, full, end = [0], [], time.time() + 45
    def probe(name):
        t = now(); return {"source": name, "from": t - 1, "until": t, "last": True, "rows": []}
    say(c.send(A, probe("known")))
    c.send(A, {"source": "x", "rows": [{"v": 1}]})  # One-offs count as one source.
    def flood(k):
        con = http.client.HTTPConnection("127.0.0.1", c.ports[A[k % 3]], timeout=20)
        for n in range(5 if CONTROL else 10**6):
            if full or time.time() > end: return
            con.request("POST", "/v1/streams/s/batches", json.dumps(probe(f"{k}-{n}-" + "\u4e16" * 190)), {"Authorization": "Bearer " + c.token})
            r = con.getresponse(); text = r.read()
            if r.status == 200: count[0] += 1
            elif b"sources" in text: full.append(text)
    for t in [spawn(flood, k) for k in range(90)]: t.join()
    say(count, full[:1])
    if not full and not CONTROL: unclear("the limit was not reached")
    bad = []
    for stage in "before", "after a restart":
        for n in A:
            for kind, b in ("known", probe("known")), ("one-off", {"source": "x", "rows": [{"v": 1}]}):
                r = c.send([n], b, seconds=2); say(stage, n, kind, r)
                if r[0] != 200: bad.append((stage, n, kind, r[0]))
        if stage == "before": c.kill("a-1"); c.start("a-1"); c.ready("a-1", seconds=30)
    w = now() // 1000
    if w not in c.windows_in_time("a-2", "q", w, w, seconds=15): bad.append("no window")
    (bug if bad else fine)(str(bad))
test(Cluster({"a": 3}, TOTALS, jit=True, patience=6, heap="1g"))
