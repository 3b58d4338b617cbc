#!/usr/bin/env python3
"""While the agent runs, its topic is deleted and made again, and gets the records 11 to 30. The agent is paused meanwhile, so that it finds
the new topic filled. If it exits, it is started with --from-beginning, as it asks. Every record must be saved once.
--control has the same pause and restart, and keeps the topic."""
from rig.topics import *

topic = Topic()
agent = topic.agent("--from-beginning")
topic.step("send", *range(1, 11))
topic.await_saved(10, agent)
need(agent.poll() is None, "the first run ended: " + text_of(agent.log))
os.killpg(agent.pid, signal.SIGSTOP)
if not CONTROL:
    topic.step("delete")
    topic.step("make")
topic.step("send", *range(11, 31))
os.killpg(agent.pid, signal.SIGCONT)
eventually(lambda: agent.poll() is not None, 20)
topic.stop(agent)
agent = topic.agent("--from-beginning")
topic.step("send", 31)
topic.await_saved(31, agent)
topic.stop(agent)
saved = topic.saved()
need(31 in saved, "the agent did not go on")
conclude(saved != list(range(1, 32)) and f"of the records 1 to 31, these are saved: {saved}")
