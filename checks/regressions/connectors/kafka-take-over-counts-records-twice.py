#!/usr/bin/env python3
"""The Kafka agent's machine is lost with its spool, and another agent takes its group over. Each record must be saved once.
--control keeps the spool."""
from rig.topics import *

topic = Topic()
agent = topic.agent("--from-beginning")
topic.await_reading(agent)
producer = threading.Thread(target=topic.step, args=("send", *range(1, 2001)))
producer.start()
topic.await_saved(1, agent)
need(producer.is_alive(), "the records ended before the kill")
kill(agent)
producer.join()
if not CONTROL:
    shutil.rmtree("spool")
agent = topic.agent()
topic.step("send", 2001)
topic.await_saved(2001, agent)
topic.stop(agent)
saved = topic.saved()
need(set(saved) == set(range(1, 2002)), "some records are missing")
verdict(int(len(saved) > 2001), f"{len(saved) - 2001} records were saved twice")
