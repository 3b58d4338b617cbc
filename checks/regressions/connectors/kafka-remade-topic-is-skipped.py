#!/usr/bin/env python3
"""While the agent is stopped, its topic is deleted and made again, and gets the records 11 to 30. The agent is started as before.
It must save them, or say that it hasn't. If it refuses to start, it is given --from-beginning. --control keeps the topic."""
import re
from rig.topics import *

topic = Topic()
agent = topic.agent()
topic.await_reading(agent)
topic.step("send", *range(1, 11))
topic.await_saved(10, agent)
need(agent.poll() is None, "the first run ended: " + text_of(agent.log))
topic.stop(agent)
if not CONTROL:
    topic.step("delete")
    topic.step("make")
topic.step("send", *range(11, 31))
agent = topic.agent()
topic.await_reading(agent)
if agent.poll() is not None:
    topic.stop(agent)
    agent = topic.agent("--from-beginning")
topic.step("send", 31)
topic.await_saved(31, agent)
topic.stop(agent)
saved = topic.saved()
need(31 in saved, "the agent did not go on")
if saved == list(range(1, 32)):
    fine("every record is saved once")
if len(set(saved)) == len(saved) and re.search(r"\bskipped\b", text_of(agent.log)):
    fine("the agent names what it has skipped")
bug(f"of the records 1 to 31, these are saved: {saved}. The agent said: {text_of(agent.log).strip()[-200:]!r}")
