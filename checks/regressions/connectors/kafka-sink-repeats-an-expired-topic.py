#!/usr/bin/env python3
"""A Kafka sink keeps --from on its command line, and is down until its topic's records have expired. It must not deliver those windows again.
If it names an offset, it is started once more with that, and must go on where it is told. --control lets no record expire."""
import re
from rig import *

kafka = Kafka(more="" if CONTROL else "log.retention.ms=15000\nlog.retention.check.interval.ms=1000\nlog.initial.task.delay.ms=0\n")
c = Cluster({"ams": 3}, TOTALS).form()
time.sleep(3)
start = lambda first, *more: tool("sink.log", "sink", "q", "--nodes", c.urls(), "--brokers", kafka.address, "--topic", "t", "--from", str(first), *more)
first = this_window()
sink = start(first)
need(eventually(lambda: "Delivering" in text_of("sink.log"), 90), "nothing was delivered")
time.sleep(5)
kill(sink)
before = need(kafka.windows("t"), "nothing was delivered")
need(CONTROL or eventually(lambda: not kafka.windows("t"), 150, 2), "the records did not expire")
sink = start(first)
need(eventually(lambda: sink.poll() is not None or max(kafka.windows("t"), default=0) > before[-1], 60), "the sink neither delivered nor ended")
if offered := sink.poll() is not None and re.search(r"--expired (t=\d+)", text_of("sink.log")):
    start(before[-1] + 1, "--expired", offered[1])
after = need(eventually(lambda: kafka.windows("t"), 60), "the sink did not go on")
faults = faults_of(after if CONTROL else before + after)
verdict(int(bool(faults)), f"gaps or repeats in what a consumer got: {faults}")
