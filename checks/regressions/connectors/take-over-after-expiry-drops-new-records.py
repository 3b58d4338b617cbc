#!/usr/bin/env python3
"""A Kafka agent is lost with its spool. Its last records expire, and 300 new ones come with the same values. Its successor must save all 300.
With --compacted the records are compacted away. With --control nothing expires, and each record must be saved once."""
from rig.topics import *

topic = Topic()
agent = topic.agent("--from-beginning")
counts = []
flow = spawn(lambda: counts.append(int(topic.step("flow").split()[-1])))
topic.await_saved(0, agent)
time.sleep(2.4)
offset = lambda: int(re.search(r"offset=(\d+)", topic.step("offsets"))[1])
for _ in range(10):  # until it stands between a receipt and the next commit
    agent.send_signal(signal.SIGCONT)
    time.sleep(random.uniform(0.5, 1))
    agent.send_signal(signal.SIGSTOP)
    if offset() < len(topic.saved()):
        break
kill(agent)
open("enough", "w").close()
flow.join()
before, committed = len(topic.saved()), offset()
need(before > committed, "the agent was killed just after a commit")
expected = 300 + (counts[0] - before if CONTROL else 0)
if "--compacted" in sys.argv:
    topic.step("compact")
    need(eventually(lambda: topic.step("supersede") or all('"v":0' not in value for _, value in topic.kafka.records("t")), 60, 1), "nothing was compacted")
elif not CONTROL:
    topic.step("expire", counts[0])
topic.step("send", *[0] * 300, 1)
agent = topic.agent(source="b", spool="new")
topic.await_saved(1, agent)
time.sleep(2)
topic.stop(agent)
saved = topic.saved()
verdict(int(saved.count(0) - before != expected),
        f"the lost agent saved {before - committed} rows beyond its offset; of {expected} unsaved records that Kafka kept, {saved.count(0) - before} were saved")
