#!/usr/bin/env python3
"""Six steady probes, and one that is catching up on a backlog. Meanwhile eight short jobs each send one batch with `last`.
Then all seven running probes lose their way to the site for 35 s, and resend. No node fails.
--six: the probe with the backlog is not cut off (this passes). --control: no short jobs."""
from rig import *

PATH, ALL, out = "/v1/streams/measurements/batches", "--six" not in sys.argv, threading.Event()
healed = threading.Event()


def send(c, node, source, begin, until, **more):
    batch = {"source": source, "from": begin, "until": until, "rows": [{"ts": begin, "k": 1}], **more}
    while (answer := c.call(node, PATH, batch, 4))[0] != 200: time.sleep(0.2)
    c.receipts.append((batch, answer[1]))


def backlog(c, until):
    """Half a second of its backlog every quarter of a second, so it gains a second each second. After the outage it goes faster."""
    while True:
        while ALL and out.is_set(): time.sleep(0.05)
        begin, until = until, max(min(now(), until + 500), until + 1)
        send(c, "ams-1", "backlog", begin, until); time.sleep(0.02 if healed.is_set() and now() - until > 500 else 0.24)


def scenario(c):
    def small_batches(k):
        until = now() - 1
        while True:
            while out.is_set(): time.sleep(0.05)
            begin, until = until, max(min(now(), until + 1000), until + 1)
            send(c, c.nodes[k % 3], f"steady-{k}", begin, until)
            if now() - until < 250: time.sleep(0.25)

    for k in range(6): spawn(small_batches, k)
    c.watch("ams-1", "q"); need(c.flowing(), "no windows"); time.sleep(4)
    start = now(); send(c, "ams-1", "backlog", start - 1, start)
    say("every probe is cut off for 45 s, which leaves the backlog"); out.set(); time.sleep(45); out.clear()
    spawn(backlog, c, start); time.sleep(2)
    for k in range(0 if CONTROL else 8): send(c, c.nodes[k % 3], f"job-{k}", now() - 100, now(), last=True)
    time.sleep(2)
    need(not [r for r in c.receipts if r[1]["late_windows"] and r[0]["until"] > start], "rows were late in the first outage")
    say("results are behind by", c.behind(), "; cutting off", "every probe" if ALL else "six of the seven running probes")
    began = now(); out.set(); time.sleep(35); healed.set(); out.clear()
    need(c.flowing(70), "no windows afterwards"); time.sleep(2)
    late = [r for r in c.receipts if r[1]["late_windows"] and r[0]["until"] > start]
    counted = sum(r["n"] for w in c.seen["ams-1", "q"] for r in w["rows"] if w["window"] > start // 1000 and w["window"] < now() // 1000 - 6)
    sent = sum(start // 1000 < r[0]["from"] // 1000 < now() // 1000 - 6 for r in c.receipts)
    say(f"about {sent} rows were acknowledged and {counted} counted")
    for line in [l for l in open("ams-1.log") if " sources, such" in l][-5:]: print(line, end="")
    verdict(int(bool(late)), f"{len(late)} batches were late, of {sorted({r[0]['source'] for r in late})}")


Cluster({"ams": 3}, NUMBERS + "CREATE QUERY q AS SELECT source, COUNT(*) AS n FROM measurements GROUP BY source;").run(scenario)
