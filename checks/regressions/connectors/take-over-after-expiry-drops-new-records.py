#!/usr/bin/env python3
"""A Kafka agent is lost with its spool. Its last records expire, and 300 new ones come with the same values.
--take-over must save all 300. With --control nothing expires, and each record must be saved once."""
from rig.topics import *

topic = Topic()
open("Steps.java", "w").write(STEPS.replace('case "delete"', r'''
  case "flow" -> { int n = 0; for (; !new File("enough").exists(); n++) { producer.send(new ProducerRecord<>("t", "{\"v\":0}")).get(); Thread.sleep(5); } IO.println(n); }
  case "expire" -> admin.deleteRecords(Map.of(new org.apache.kafka.common.TopicPartition("t", 0), RecordsToDelete.beforeOffset(-1))).all().get();
  case "delete"'''))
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
if not CONTROL:
    topic.step("expire")
topic.step("send", *[0] * 300, 1)
agent = topic.agent("--take-over", re.search(r"READING (\S+)", offsets)[1], source="b", spool="new")
topic.await_saved(1, agent)
time.sleep(2)
topic.stop(agent)
saved = topic.saved()
need(1 in saved, "the take-over was refused")
expected = 300 + (counts[0] - before if CONTROL else 0)
verdict(int(saved.count(0) - before != expected),
        f"the lost agent saved {before - committed} rows beyond its offset; of {expected} unsaved records that Kafka kept, {saved.count(0) - before} were saved")
