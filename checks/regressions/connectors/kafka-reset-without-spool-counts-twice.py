#!/usr/bin/env python3
"""The Kafka agent's machine is lost with its spool, and an operator sets the group's offsets to what they are. Each record must be saved once.
--control keeps the spool."""
from rig.far_topics import *

topic = FarTopic()
agent, producer = topic.agent("--from-beginning"), Producer(topic.kafka)
producer.flow()
topic.await_saved(100, agent)
kill(agent)
producer.stop()
time.sleep(12)  # Until the group has no member.
topic.step("to-current")
if not CONTROL:
    shutil.rmtree("spool")
agent = topic.agent()
producer.send({"v": producer.count})
topic.await_saved(producer.count, agent)
topic.stop(agent)
saved = topic.saved()
conclude(saved != list(range(producer.count + 1)) and f"{producer.count + 1} records were saved as {len(saved)} rows")
