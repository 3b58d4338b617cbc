#!/usr/bin/env python3
"""Probes that send once a second, by clocks that are 200 ms slow, send heads-ups while the node that they use is paused. None may be late.
A batch is judged only if its probe kept its word. --control: the clocks are right."""
from rig import *

SLOW_MS, DECLARED = 0 if CONTROL else 200, {"Braid-Failover-Ms": "0"}
c = Cluster({"ams": 3}, TOTALS).form()
outcomes, used, is_over = [], {}, False


def sleep_until(millis):
    time.sleep(max(0, millis - now()) / 1000)


def probe(source, phase):
    until = this_window() * 1000 + phase
    while not is_over:
        begin, until = until, until + 1000
        batch, receipts, lags = {"source": source, "from": begin, "until": until, "rows": [{"ts": begin, "v": 1}]}, [], []
        due, others = until + SLOW_MS, [node for node in c.nodes if node != used[source]]

        def offer(node, batch=batch, receipts=receipts):
            reply = c.request(node, "/v1/streams/s/batches", batch, 10, headers=DECLARED)
            reply.status == 200 and receipts.append(json.load(reply))

        def tell(node, at, ended=until - phase, lags=lags):
            c.call(node, "/v1/streams/s/pending", {"source": source, "until": ended, "failover_ms": 1500}, 2, headers=DECLARED)
            lags.append(now() - at)

        sleep_until(due), spawn(offer, used[source]), sleep_until(due + 100)
        if not receipts:
            for node in others: spawn(tell, node, due + 100)
            sleep_until(due + 400)
        if not receipts:
            used[source] = others[0]
            spawn(offer, others[0])
        outcomes.append((batch, receipts, lags))


quick = [Probe(c, c.nodes, f"quick-{n}", lambda: [{"v": 1}], stream="s") for n in range(5)]
for phase in (400, 650, 900):
    used[source := f"slow-{phase}"] = c.nodes[0]
    spawn(probe, source, phase)
time.sleep(15)
began = now()
for node in c.nodes * 2:
    for each in quick: each.nodes = [other for other in c.nodes if other != node]
    used.update(dict.fromkeys(used, node))
    time.sleep(3), c.pause(node), time.sleep(2), c.resume(node), time.sleep(3)
is_over = True
time.sleep(3)
judged = [(batch["source"], receipts[0]["late_windows"], lags) for batch, receipts, lags in outcomes if batch["from"] > began and receipts and len(lags) == 2 and max(lags) < 40]
need(len(judged) >= 4, "too few heads-ups were on time")
late = [each for each in judged if each[1]]
verdict(int(bool(late)), f"{len(late)} of {len(judged)} batches with punctual heads-ups were late: {late[:4]}")
