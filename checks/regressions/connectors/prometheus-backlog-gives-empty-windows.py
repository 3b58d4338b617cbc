#!/usr/bin/python3
"""Real Prometheus, configured as in docs/metrics.md, pushes 1,000 samples a second to a site's only source, which is paused for 20 s.
The held windows must have those samples, or count a missing source. --control gives Prometheus a queue that the backlog doesn't fill."""
from stalls import *
import stalls

stalls.CONTROL = False
agent = Pushed(site("s"), "s")
need(eventually(agent.listens), "the agent did not start")
agent.prometheus(lambda: "".join(f'm{{k="{k}"}} 1\n' for k in range(500)), "batch_send_deadline: 250ms, capacity: " + ("100000" if CONTROL else "2500"))
short = agent.short(*stall([agent]), usual=1000)
conclude(len(short) > 3 and f"{short.count(0)} held windows came empty, with no source missing, though each had 1,000 samples")
