#!/usr/bin/env python3
"""Two topics' sinks have one transactional.id. One must end and name the cause, and the other must then keep up. --control gives each its own."""
from rig import *

kafka = Kafka()
c = Cluster({"ams": 3}, TOTALS).form()
sinks = {}
for topic in "a", "b":
    open(topic + ".properties", "w").write("transactional.id=" + (topic if CONTROL else "both"))
    sinks[topic] = tool(topic + ".log", "sink", "q", "--nodes", c.urls(), "--brokers", kafka.address, "--topic", topic, "--kafka-settings", topic + ".properties")
    need(eventually(lambda: "Delivering" in text_of(topic + ".log"), 90), "nothing was delivered")
    time.sleep(3)
time.sleep(30)
retries = lambda: sum(text_of(topic + ".log").count("will try again") for topic in sinks)
earlier = retries()
time.sleep(30)
if retries() > earlier:
    bug(f"they still shut each other out, {retries()} times so far")
ended = [topic for topic, sink in sinks.items() if sink.poll() is not None]
need(len(ended) == (not CONTROL) and all("transactional.id" in text_of(topic + ".log").splitlines()[-1] for topic in ended), f"these ended: {ended}")
faults = [fault for topic in sinks for fault in faults_of(kafka.windows(topic))]
verdict(int(bool(faults)), f"the sinks that ended: {ended}; gaps or repeats: {faults}")
