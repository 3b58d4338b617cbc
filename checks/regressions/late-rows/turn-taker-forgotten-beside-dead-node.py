#!/usr/bin/env python3
"""A plain probe sends a batch a second to the nodes in turn. After a failed try it goes to the next node. One node fails.
Default: the node is killed, and the probe backs off for a random 0 to 1 s after a failed try.
--shutdown: no back-off, and a timeout of 1 s. The node's process ends, and 8 s later its machine stops answering.
--frozen: the node is frozen, and the timeout is 1 s. --fixed: the back-off is always 0.8 s. --six: two trios, and four such probes. --then-die: afterwards a steady probe dies, and the worst delay is printed.
--control: no node fails (with --shutdown: the machine stops answering at once)."""
from rig import *

PATH, has = "/v1/streams/measurements/batches", lambda word: "--" + word in sys.argv
if has("shutdown"): own_network()
stopped = set()
backoff = (lambda: 0) if has("shutdown") or has("frozen") else (lambda: 0.8) if has("fixed") else random.random


def probe(c, source, nodes):
    until, turn = now() // 1000 * 1000, 0
    while source not in stopped:
        begin, until, tries = until, until + 1000, []
        time.sleep(max(0, until - now()) / 1000)
        batch = {"source": source, "from": begin, "until": until, "rows": [{"ts": begin, "k": 1}]}
        while True:
            node = nodes[turn % len(nodes)]; turn += 1; tries.append((node, now() - until))
            status, reply = c.call(node, PATH, batch, 1)
            if status == 200: break
            time.sleep(backoff())
        c.receipts.append((batch, tries, reply))


def scenario(c):
    victim = c.nodes[-1]
    for k in range(20 if has("six") else 8): spawn(probe, c, f"steady-{k}", [c.nodes[k % 2]])
    for k in range(4 if has("six") else 1): spawn(probe, c, "in-turn" + f"-{k}" * (k > 0), c.nodes)
    c.watch("ams-1", "q"); need(c.flowing(), "no windows"); time.sleep(12)
    began = now()
    if has("shutdown"):
        if not CONTROL: c.kill(victim); time.sleep(8)
        c.nft(f"table ip cut {{ chain i {{ type filter hook input priority -400;\ntcp dport {c.ports[victim]} drop\n}}\n}}\n")
        if CONTROL: c.kill(victim)
    elif not CONTROL: (c.pause if has("frozen") else c.kill)(victim)
    time.sleep(35); need(c.flowing(20), "no windows"); time.sleep(2)
    need(not [r for r in c.receipts if began - 6000 < r[0]["until"] < began - 1000 and r[2]["late_windows"]], "rows were late before the fault")
    late = [r for r in c.receipts if r[0]["until"] >= began - 1000 and r[2]["late_windows"]]
    windows = {w["window"]: w for w in c.seen["ams-1", "q"]}
    for batch, tries, reply in late[:4]:
        say(batch["source"], batch["until"] - began, "ms after the fault; tries (node, ms after until)", tries, "late", reply["late_windows"],
            "in the result:", [any(r["source"] == batch["source"] for r in windows[w]["rows"]) for w in reply["late_windows"] if w in windows])
    if has("then-die"):
        stopped.add("steady-0"); first = now() // 1000; time.sleep(32)
        say("worst delay after a steady probe died:", max(w["got"] - 1000 * w["window"] - 1000 for w in c.seen["ams-1", "q"] if w["window"] >= first), "ms")
    for line in [l for l in open("ams-1.log") if "gave up" in l][:2]: print(line, end="")
    verdict(int(bool(late)), f"{len(late)} batches were late, of {sorted({r[0]['source'] for r in late})}")


Cluster({"ams": {"nodes": 6, "ingest": [["ams-1", "ams-2", "ams-3"], ["ams-4", "ams-5", "ams-6"]]} if has("six") else 3}, NUMBERS + "CREATE QUERY q AS SELECT source, COUNT(*) AS n FROM measurements GROUP BY source;").run(scenario)
