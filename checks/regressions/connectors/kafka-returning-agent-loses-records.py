#!/usr/bin/python3
"""An agent's machine is cut off, and another agent takes its group over, with the same source. That one loses its site, takes a record of ten rows,
and is killed. The first machine's network returns, and its agent is started again once it has exited. Every row must be saved once.
--control gives the second agent another source."""
from rig.far_topics import *

t = FarTopic()
first, producer = t.agent("--from-beginning"), Producer(t.kafka)
producer.send({"v": 0})
t.await_saved(0, first)
t.site_link.cut()
producer.send({"v": 1})
time.sleep(1)
t.link.cut()

second_link = Link([t.cluster.ports[node] for node in t.cluster.nodes])
second = tool("second.log", "agent", "--format", "jsonl", "--stream", "s", "--columns", COLUMNS, "--to", ",".join(second_link.urls),
              "--source", "b" if CONTROL else "a", "--spool", "second-spool", "--brokers", t.kafka.address, "--topic", "t", "--group", "g")
producer.send({"v": 2})
t.await_saved(2, second)
need(second.poll() is None, text_of(second.log))
second_link.cut()
time.sleep(1)
producer.send([{"v": v} for v in range(3, 13)])
time.sleep(2)
kill(second)

t.link.heal(), t.site_link.heal()
need(eventually(lambda: first.poll() is not None, 60), "the first agent runs on")
say("the first agent exits with", first.returncode, text_of(first.log).splitlines()[-1])
producer.send({"v": 13})
for _ in range(3):
    first = t.agent()
    t.await_saved(13, first)
    if first.poll() is None:
        break
time.sleep(3)
t.stop(first)
saved = t.saved()
need(13 in saved, "no agent goes on")
conclude(saved != list(range(14)) and f"of the rows 0 to 13, only {saved} are saved, and the group's offsets have passed them all")
