#!/usr/bin/env python3
"""At a site with two trios, one member is frozen. A new probe starts at the other trio, and follows its receipt's `ingest` list.
It declares a failover time of 1.5 s, and keeps it. --control: no member is frozen. --own-trio: the probe starts at a member of its own trio."""
from spread import *

PATH, HEADERS = "/v1/streams/measurements/batches", {"Braid-Failover-Ms": "1500"}


def scenario(c):
    for k in range(16): spawn(probe, c, f"steady-{k}", lambda nodes: "ams-2")
    c.watch("ams-2", "q"); need(c.flowing(), "no windows")
    names = (f"new-{k}" for k in range(99))
    source = next(n for n in names if "ingest" in c.call("ams-4", PATH, {"source": n, "rows": []})[1])
    if not CONTROL: say("freezing ams-1"); c.pause("ams-1")
    time.sleep(6); need(c.flowing(10), "no windows beside the frozen member")
    first, until, late = "ams-2" if "--own-trio" in sys.argv else "ams-4", now(), []
    status, joined = c.call(first, PATH, {"source": source, "from": until - 1, "until": until, "rows": []}, headers=HEADERS)
    need(status == 200, "the first batch was refused"); say(first, "answers", joined)
    nodes = [first]
    for k in range(24):
        time.sleep(0.25)
        if k > 5 and len(nodes) == 1 and time.time() % 1 > 0.7: nodes = c.nodes[:3]  # It moves to its own trio, where ams-1 is listed first.
        begin, until = until, now()
        batch = {"source": source, "from": begin, "until": until, "last": k == 23, "rows": [{"ts": begin, "k": 1}, {"ts": until - 1, "k": 2}]}
        while (answer := c.call(nodes[0], PATH, batch, 1.4, headers=HEADERS))[0] != 200: nodes = nodes[1:] + nodes[:1]
        need(now() - until < 5000, "the probe took too long")
        if any(1000 * w >= joined["open_from"] for w in answer[1]["late_windows"]): late.append(answer[1]); say("after", now() - until, "ms,", nodes[0], "answers", answer[1])
    for line in [l for l in open("ams-2.log") if "gave up" in l][:3]: print(line, end="")
    verdict(int(bool(late)), f"{len(late)} receipts name a late window")


Cluster({"ams": {"nodes": 6, "ingest": [["ams-1", "ams-2", "ams-3"], ["ams-4", "ams-5", "ams-6"]]}}, NUMBERS + SQL).run(scenario)
