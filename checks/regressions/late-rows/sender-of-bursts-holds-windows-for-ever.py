#!/usr/bin/env python3
"""A source that declares nothing wakes every 15 s, and sends that time as 15 batches of a second. Four other probes are sound. After a minute it has been
behind for far more than its 30 s, so it must get only `grace`. --control: it sends the 15 s as one batch."""
from rig import *

c = Cluster({"a": 3}, TOTALS).form()
others = [Probe(c, c.nodes, f"other-{n}", lambda: [{"v": 1}], "s") for n in range(4)]
console = c.watch("a-1", "q")
START, PERIOD = (this_window() + 2) * 1000, 15_000
SPAN = PERIOD if CONTROL else 1000


def sender():
    time.sleep(START / 1000 - time.time())
    c.send(c.nodes, {"source": "seldom", "from": START - 1, "until": START, "rows": []})
    for since in range(START, START + 20 * PERIOD, PERIOD):
        time.sleep(max(0, (since + PERIOD) / 1000 - time.time()))
        for begin in range(since, since + PERIOD, SPAN):
            c.send(c.nodes, {"source": "seldom", "from": begin, "until": begin + SPAN, "rows": [{"ts": begin, "v": 1}]})


spawn(sender)
first, last = START // 1000, START // 1000 + 6 * 15
need(console.reaches(last, 150), "the windows did not come")
delays = [[e["got"] - 1000 * e["window"] - 1000 for e in console.windows if begin <= e["window"] < begin + 15] for begin in range(first, last, 15)]
say("the longest wait of each period, in ms:", [max(each) for each in delays])
late = sum(delay > 2000 for delay in delays[-1])
conclude(late > 3 and f"in its sixth period the source still makes {late} of 15 windows miss the deadline, by up to {max(delays[-1])} ms")
