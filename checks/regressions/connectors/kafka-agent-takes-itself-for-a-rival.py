#!/usr/bin/python3
"""A group's only agent loses its network for 20 s, up to three times, while records flow. It must go on by itself, and save each once.
--control makes the outages 5 s long."""
from rig.far_topics import *

t = FarTopic()
agent, producer = t.agent("--from-beginning"), Producer(t.kafka)
producer.flow()
for outage in range(1, 4):
    t.await_saved(producer.count + 50, agent)
    if agent.poll() is not None:
        break
    # The site's link goes a moment earlier and returns a moment later, so that the outage finds the agent waiting for a receipt.
    t.site_link.cut()
    time.sleep(0.3)
    t.link.cut()
    time.sleep(5 if CONTROL else 20)
    t.link.heal()
    time.sleep(2)
    t.site_link.heal()
    time.sleep(12)
    say("outage", outage, "is over, and the agent", "runs" if agent.poll() is None else "has exited")
if agent.poll() is not None:
    say(text_of(agent.log)[-1200:])
    bug(f"the group's only agent exited with {agent.returncode}: {text_of(agent.log).splitlines()[-1]}")
producer.stop()
t.await_saved(producer.count - 1, agent)
conclude(t.saved() != list(range(producer.count)) and "the records were not saved once each")
