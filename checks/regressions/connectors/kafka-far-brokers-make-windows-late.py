#!/usr/bin/python3
"""A Kafka agent runs beside its site, 300 ms of round trip from its broker, with no fault. Windows must come within 2 s.
--control has no delay. AGENT_HOME=a checkout of 0.7 shows that release's agent on time."""
from flows import *

flow = Flow()
flow.link.delay = 0 if CONTROL else 0.15
time.sleep(3)
late = [millis for millis, _, _ in flow.watch(12) if millis > 2000]
conclude(len(late) > 2 and f"{len(late)} of 12 windows took over 2 s, up to {max(late)} ms")
