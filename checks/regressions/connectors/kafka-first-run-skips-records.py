#!/usr/bin/python3
"""An agent with a new group starts while its site can't be reached, and joins the group. Ten records come. It is stopped with SIGTERM and
started again, and the site returns. All ten must be saved. --control leaves the restart out."""
from rig.far_topics import *

t = FarTopic()
producer = Producer(t.kafka)
t.site_link.cut()
agent = t.agent("--site", "ams")
time.sleep(25)
need(agent.poll() is None, text_of(agent.log))
for v in range(10):
    producer.send({"v": v})
if not CONTROL:
    kill(agent, signal.SIGTERM)
    say(text_of(agent.log))
    agent = t.agent("--site", "ams")
    time.sleep(10)
t.site_link.heal()
t.await_reading(agent)
producer.send({"v": 10})
t.await_saved(10, agent)
say(text_of(agent.log))
conclude(t.saved() != list(range(11)) and f"of the records 0 to 10, which all came after the agent had joined, only {t.saved()} are saved")
