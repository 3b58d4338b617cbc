#!/usr/bin/python3
"""The broker stops for 45 s, and its name stops resolving meanwhile, as a stopped container's does. The agent must wait, and go on.
--control keeps the name."""
from rig.far_topics import *

t = FarTopic(host="kafka-1")
open("hosts", "w").write("127.0.0.1 kafka-1 localhost\n")
agent, producer = t.agent("--from-beginning", java=f"-Djdk.net.hosts.file={WORK}/hosts"), Producer(t.kafka)
producer.send({"v": 1})
t.await_saved(1, agent)
need(agent.poll() is None, text_of(agent.log))
kill(t.kafka.process, signal.SIGTERM)
if not CONTROL:
    open("hosts", "w").write("127.0.0.1 localhost\n")
eventually(lambda: agent.poll() is not None, 45)
open("hosts", "w").write("127.0.0.1 kafka-1 localhost\n")
t.kafka.start()
say(text_of(agent.log)[-1200:])
if agent.poll() is not None:
    bug(f"the agent exited with {agent.returncode}: {text_of(agent.log).splitlines()[-1]}")
producer.send({"v": 2})
t.await_saved(2, agent)
conclude(t.saved() != [1, 2] and f"saved: {t.saved()}; {text_of(agent.log)[-300:]}")
