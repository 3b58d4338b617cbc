#!/usr/bin/python3
"""The stream has gained a column, which the topic's records have. An agent starts with a new spool while its site can't be reached, and is
started again if it exits. Every row must be saved with its value. --control has no outage."""
from rig.far_topics import *

t = FarTopic(sql=LANTERNET)
t.cluster.must("sql", "ALTER STREAM measurements ADD COLUMN v BIGINT")
producer = Producer(t.kafka)
for v in range(100):
    producer.send({"target": "192.0.2.7", "rtt_us": 1000, "v": v})
start = lambda: tool("agent.log", "agent", "--format", "jsonl", "--to", ",".join(t.site_link.urls), "--source", "a", "--spool", "spool",
                     "--brokers", t.far_address, "--topic", "t", "--group", "g", "--from-beginning")
if not CONTROL:
    t.site_link.cut()
agent = start()
time.sleep(20)
t.site_link.heal()
if eventually(lambda: agent.poll() is not None, 15):
    agent = start()
    time.sleep(15)
say(text_of("agent.log"))
status, batches = t.cluster.export("ams-1", t.began, this_window(), "measurements")
need(status == 200, "no export")
values = [row.get("v") for batch in batches for row in batch["rows"]]
need(len(values) >= 100, "the rows are not saved")
conclude(collections.Counter(values) != collections.Counter(range(100)) and f"{values.count(None)} of {len(values)} rows are saved without their value of v")
