#!/usr/bin/env python3
"""One member of a trio is dead. One probe of 17, which never uses that member and declares no failover time, has a clock that is 4 s slow.
It goes on sending. --seldom: its clock is right, but it sends only every 6 s. --control: no member is dead."""
from spread import *

PATH, SELDOM = "/v1/streams/measurements/batches", "--seldom" in sys.argv


def odd_probe(c):
    clock = lambda: now() - (0 if SELDOM else 4000)
    until = clock() - 1
    while True:
        begin, until = until, clock()
        time.sleep(random.uniform(0, 0.2))  # It takes a moment to collect its rows.
        while c.call("ams-1", PATH, {"source": "odd", "from": begin, "until": until, "rows": [{"ts": begin, "k": 1}]})[0] != 200: time.sleep(1)
        time.sleep(6 if SELDOM else 0.25)


def scenario(c):
    for k in range(16): spawn(probe, c, f"steady-{k}", lambda nodes: "ams-2")
    c.watch("ams-2", "q"); need(c.flowing(), "no windows"); time.sleep(3)
    if not CONTROL: say("killing ams-3"); c.kill("ams-3")
    time.sleep(12); need(c.flowing(20), "no windows beside the dead member")
    spawn(odd_probe, c); time.sleep(15)
    first = now() // 1000; time.sleep(45)
    delays = [w["got"] - 1000 * w["window"] - 1000 for w in c.seen["ams-2", "q"] if w["window"] >= first]
    say("delays in ms:", delays); need(len(delays) > 25, "too few windows")
    for line in [l for l in open("ams-2.log") if " sources, such" in l][-3:]: print(line, end="")
    late = sum(d > 2000 for d in delays)
    verdict(int(late > len(delays) / 4), f"{late} of {len(delays)} windows missed the deadline, from 15 s after the probe began")


Cluster({"ams": 3}, NUMBERS + SQL).run(scenario)
