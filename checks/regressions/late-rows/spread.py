"""Probes that spread their batches over a site's nodes, and one node that freezes."""
from rig import *

SQL = "CREATE QUERY q AS SELECT source, COUNT(*) AS n FROM measurements GROUP BY source;"


def probe(c, source, choose, timeout=3):
    """It covers all time, sends two batches a second, and tries another node after `timeout`. It then shuns the failed node for 7 s, by when that is back."""
    until, failed = now() - 1, {}
    while True:
        begin, until = until, max(now(), until + 1)
        batch, tries = {"source": source, "from": begin, "until": until, "rows": [{"ts": begin, "k": 1}, {"ts": until - 1, "k": 2}]}, []
        while True:
            node = choose([n for n in c.nodes if failed.get(n, 0) < now() - 7000] or c.nodes); tries.append((node, now() - until))
            status, reply = c.call(node, "/v1/streams/measurements/batches", batch, timeout)
            if status == 200: break
            failed[node] = now()
        c.receipts.append((batch, tries, reply))
        time.sleep(0.5)


def judge(c, chooser, probes):
    for k in range(probes):
        spawn(probe, c, f"probe-{k}", chooser()); time.sleep(0.021)
    c.watch(c.nodes[0], "q"); need(c.flowing(), "no windows"); time.sleep(2)
    for _ in range(5):
        time.sleep(6); freeze(c, probes)
    verdict(0, "no row was late")


def freeze(c, probes):
    time.sleep((0.97 - time.time()) % 1)
    began, victim = now(), c.nodes[-1]
    if not CONTROL: say("freezing", victim, "for 6 s"); c.pause(victim)
    time.sleep(6); c.resume(victim); time.sleep(6)
    need(c.flowing(), "no windows afterwards")
    need(not [r for r in c.receipts if began - 4000 < r[0]["until"] < began - 1000 and r[2]["late_windows"]], "rows were late before the fault")
    late = [r for r in c.receipts if r[0]["until"] >= began - 1000 and r[2]["late_windows"]]
    windows = {w["window"]: w for w in c.seen[c.nodes[0], "q"]}
    for batch, tries, reply in late[:8]:
        say(batch["source"], "until", batch["until"] - began, "ms after the freeze; sent to (node, ms after until)", tries, reply,
            "missing_sources", [windows[w]["missing_sources"] for w in reply["late_windows"]])
    for line in [l for l in open(c.nodes[0] + ".log") if "gave up" in l][:3]: print(line, end="")
    sources = {r[0]["source"] for r in late}
    if late: verdict(1, f"{len(sources)} of {probes} probes have late rows")
