#!/usr/bin/python3
"""A site's only source takes remote write, and is paused for 20 s. Its sender keeps its samples, and then sends them in one request, series by
series. The held windows must have them, or count a missing source. --control sends the same request in the order of time."""
from stalls import *
import stalls

stalls.CONTROL = False
agent = Pushed(site("s"), "s")
need(eventually(agent.listens), "the agent did not start")
agent.sender((lambda sample: sample[1]) if CONTROL else (lambda sample: sample))
short = agent.short(*stall([agent]), usual=40)
conclude(short and f"{len(short)} held windows came with {min(short)} to {max(short)} of their 40 rows, and no source missing")
