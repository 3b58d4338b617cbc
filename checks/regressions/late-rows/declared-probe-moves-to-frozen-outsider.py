#!/usr/bin/env python3
"""At a site with two trios, a probe declares a failover time of 3 s and uses its own trio. It then takes a batch to a node of the other trio,
which is frozen, and offers it to a member of its own trio 1.4 s later. --control: no node is frozen. --undeclared: it sends no header."""
from spread import *

PATH, HEADERS = "/v1/streams/measurements/batches", {} if "--undeclared" in sys.argv else {"Braid-Failover-Ms": "3000"}


def scenario(c):
    for k in range(16): spawn(probe, c, f"steady-{k}", lambda nodes: "ams-2")
    c.watch("ams-2", "q"); need(c.flowing(), "no windows"); time.sleep(4)
    names = (f"new-{k}" for k in range(99)); shown = 0
    if not CONTROL: say("freezing ams-4"); c.pause("ams-4")
    time.sleep(4); need(c.flowing(20), "no windows beside the frozen node")
    for _ in range(3):
        source = next(n for n in names if "ingest" in c.call("ams-5", PATH, {"source": n, "rows": []})[1])
        until, moved, late = now(), False, []
        status, joined = c.call("ams-1", PATH, {"source": source, "from": until - 1, "until": until, "rows": []}, headers=HEADERS)
        need(status == 200 and "ingest" not in joined, "the first batch was refused")
        for k in range(24):
            time.sleep(0.2)
            nodes = ["ams-1", "ams-2"]
            if k > 10 and not moved and time.time() % 1 > 0.7: moved, nodes = True, ["ams-4"] + nodes
            begin, until = until, now()
            batch = {"source": source, "from": begin, "until": until, "last": k == 23, "rows": [{"ts": begin, "k": 1}, {"ts": until - 1, "k": 2}]}
            status, reply = next((a for n in nodes if (a := c.call(n, PATH, batch, 1.4, headers=HEADERS))[0] == 200), (0, 0))
            need(status == 200 and now() - until < 3000, "the probe took too long")
            if any(1000 * w >= joined["open_from"] for w in reply["late_windows"]):
                need(moved, "rows were late before the move"); late.append(reply); say(source, "after", now() - until, "ms:", reply)
        shown += bool(late)
    for line in [l for l in open("ams-2.log") if "gave up" in l][-3:]: print(line, end="")
    verdict(int(shown > 0), f"{shown} of 3 probes have late rows")


Cluster({"ams": {"nodes": 6, "ingest": [["ams-1", "ams-2", "ams-3"], ["ams-4", "ams-5", "ams-6"]]}}, NUMBERS + SQL).run(scenario)
