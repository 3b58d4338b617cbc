#!/usr/bin/env python3
"""A Kafka agent is lost with its spool. Its last records expire, and 300 new ones come with the same values. All 300 must be saved, by --take-over
or, if that is refused with nothing sent, after the step that it names. With --compacted the records are compacted away, and with --midway they
expire while the take-over waits for its first fetch. With --control nothing expires, and --take-over must save each record once."""
from rig.topics import *

topic = Topic()
agent = topic.agent("--from-beginning")
counts = []
flow = spawn(lambda: counts.append(int(topic.step("flow").split()[-1])))
topic.await_saved(0, agent)
time.sleep(2.4)
kill(agent)
open("enough", "w").close()
flow.join()
offsets = topic.step("offsets")
before, committed = len(topic.saved()), int(re.search(r"offset=(\d+)", offsets)[1])
need(before > committed, "the agent was killed just after a commit")
take_over = lambda *more: topic.agent("--take-over", re.search(r"READING (\S+)", offsets)[1], *more, source="b", spool="new")
expected = 300 + (counts[0] - before if CONTROL else 0)
if "--compacted" in sys.argv:
    topic.step("compact")
    need(eventually(lambda: topic.step("supersede") or all('"v":0' not in value for _, value in topic.kafka.records("t")), 60, 1), "nothing was compacted")
elif not CONTROL and "--midway" not in sys.argv:
    topic.step("expire", counts[0])
topic.step("send", *[0] * 300, 1)
if "--midway" in sys.argv:
    open("slow.properties", "w").write("fetch.min.bytes=10000000\nfetch.max.wait.ms=25000\nrequest.timeout.ms=60000\n")
    agent = take_over("--kafka-settings", "slow.properties")
    need(eventually(lambda: "TAKING_OVER" in topic.step("offsets")), "the take-over did not begin")
    offsets = topic.step("offsets")
    topic.step("expire", counts[0])
else:
    agent = take_over()
topic.await_saved(1, agent)
if agent.poll() == 2 and "--reset-offsets --to-current" in text_of(agent.log) and not CONTROL:
    say(text_of(agent.log))
    if len(topic.saved()) > before or topic.step("offsets") != offsets:
        bug("the refused take-over has saved rows or moved the offsets")
    topic.step("to-current")
    agent = topic.agent(source="b", spool="new")
    topic.await_saved(1, agent)
time.sleep(2)
topic.stop(agent)
saved = topic.saved()
need(1 in saved, "the take-over was refused")
verdict(int(saved.count(0) - before != expected),
        f"the lost agent saved {before - committed} rows beyond its offset; of {expected} unsaved records that Kafka kept, {saved.count(0) - before} were saved")
