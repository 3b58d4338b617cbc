#!/usr/bin/python3
"""Real Prometheus pushes 40 samples a second to a site's only source, which is killed, and listens again just before one of Prometheus's tries.
The held windows must have those samples, or count a missing source. With --control it listens 3 to 5 s before a try."""
from stalls import *

agent = Pushed(site("s"), "s")
began = time.time()
need(eventually(agent.listens, gap=0.05), "the agent did not start")
starting = time.time() - began
agent.prometheus(lambda: "".join(f'm{{k="{k}"}} 1\n' for k in range(20)))
need(eventually(agent.is_steady, 70), "the rows never flowed steadily")
first = this_window()
kill(agent.process)
# Prometheus backs off from 30 ms to 5 s, so it tries about 7.9, 12.9, 17.9 and 22.9 s from now.
time.sleep(max(0, 22.9 - (4 if CONTROL else 1) - starting))
agent.start()
last = this_window()
need(eventually(lambda: agent.console.last() >= last + 12), "the windows never came")
say("Prometheus got a 503:", "503" in "".join(line.split("err=")[-1] for line in text_of("s-prometheus.log").splitlines() if "HTTP status" in line))
short = agent.short(first + 1, last + 12, usual=40)
conclude(len(short) > 3 and f"{short.count(0)} held windows came empty, with no source missing, though each had 40 samples")
