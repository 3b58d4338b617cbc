#!/usr/bin/env python3
"""Kills a Kafka agent again and again while records flow into three partitions, also during its take-over, and while nodes are paused.
The next has a new spool and perhaps another name, or the same spool. Many rows are equal, and some have sources of their own.
At the end an old spool comes back. Each row must be saved once. SEED draws other faults."""
import glob
from rig.topics import *

draw = random.Random(int(os.environ.get("SEED", 1)))
topic = Topic(partitions=3)
c = topic.cluster
for role in "ingest", "read":
    open(role, "w").write(c.braid("token", "--role", role).stdout)
sent, is_over = [], threading.Event()


def produce():
    own = random.Random(1)
    while not is_over.is_set():
        values = [own.choice([0, 0, 7, len(sent) + n + 10]) for n in range(1500)]
        topic.step("send", *(f'{v},"source":"p{v % 3}"' if own.random() < 0.3 else v for v in values))
        sent.extend(values)


def start(name, *more):
    return topic.agent("--token-file", "ingest", *more, source=name)


def holder():
    return re.search(r"(?:READING|TAKING_OVER) (\S+)", topic.step("offsets"))[1]


name = "a"
agent = start(name, "--from-beginning")
topic.await_reading(agent)
producer = threading.Thread(target=produce)
producer.start()
time.sleep(3)
rival = topic.agent("--take-over", holder(), source="rival", spool="rival")
need(rival.wait(60) == 2 and "still sending" in text_of(rival.log) and agent.poll() is None, "a live agent was taken over")
for turn in range(12):
    began = time.time()
    need(eventually(lambda: glob.glob("spool/*/bookmark"), 90, 0.02), "the take-over did not end: " + text_of(agent.log))
    say(f"reading after {time.time() - began:.1f} s")
    time.sleep(draw.uniform(0.3, draw.choice([1.5, 5])))
    need(agent.poll() is None, "the agent ended: " + text_of(agent.log))
    paused = draw.sample(["ams-1", "ams-2", "ams-3"], draw.choice([0, 1, 2]))
    for node in paused:
        c.pause(node)
    time.sleep(0.6 * len(paused))
    kill(agent)
    for node in paused:
        c.resume(node)
    say(turn, name, "was killed beside", paused, re.search(r"braid (\w+)", topic.step("offsets"))[1])
    if turn == 0 or draw.random() < 0.7:
        shutil.move("spool", f"lost-{turn}")
        name = draw.choice("abc")
    if turn == 0:
        blind = start(name, "--take-over", holder())
        need(blind.wait(60) == 2, "an agent that can't export took over")
        say(text_of(blind.log))
    agent = start(name, "--take-over", holder(), "--read-token-file", "read")
is_over.set()
producer.join()
topic.step("send", 1)
topic.await_saved(1, agent)
time.sleep(5)
topic.agent(spool="lost-0").wait(90)
topic.stop(agent)
expected, saved = collections.Counter(sent + [1]), collections.Counter(topic.saved())
verdict(int(expected != saved), f"of {expected.total()} rows, {(expected - saved).total()} are missing and {(saved - expected).total()} were saved twice")
