#!/usr/bin/env python3
"""An agent of 0.5 that reads Kafka is killed, and this build's agent starts with its spool. RELEASE_0_5 names a built checkout of 0.5.
--control has this build's agent both times, and --old that of 0.5."""
from rig.topics import *

old = need(os.environ.get("RELEASE_0_5"), "RELEASE_0_5 must name a built checkout of 0.5")
topic = Topic()
for number, home in enumerate([HOME if CONTROL else old, old if "--old" in sys.argv else HOME], 1):
    topic.step("send", number)
    agent = launch([home + "/bin/braid", "agent", "--format", "jsonl", "--stream", "s", "--columns", COLUMNS, "--to", topic.cluster.urls(),
                    "--source", "a", "--spool", "spool", "--brokers", topic.kafka.address, "--topic", "t", "--group", "g", "--from-beginning"],
                   f"agent-{number}.log", {"BRAID_JAVA_OPTS": TOOL})
    topic.await_saved(number, agent)
    topic.await_reading(agent)
    kill(agent)
    say(text_of(agent.log), topic.step("offsets"))
saved = topic.saved()
need(1 in saved, "the first agent saved nothing")
verdict(int(saved != [1, 2]), f"of the records 1 and 2, {saved} are saved")
