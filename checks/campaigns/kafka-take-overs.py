#!/usr/bin/env python3
"""Kills a Kafka agent again and again while records flow into three partitions, also during its take-over, and while nodes are paused.
The next has a new spool and perhaps another name, or the same spool. Many rows are equal, some have sources of their own, and some are late. Now and then its predecessor is still alive.
At the end an old spool comes back. Each row must be saved once. SEED draws other faults."""
import glob
from rig.topics import *

draw = random.Random(int(os.environ.get("SEED", 1)))
topic = Topic(partitions=3)
c = topic.cluster
open("ingest", "w").write(c.braid("token", "--role", "ingest").stdout)
sent, is_over = [], threading.Event()


def produce():
    own = random.Random(1)
    while not is_over.is_set():
        values = [own.choice([0, 0, 7, len(sent) + n + 10]) for n in range(1500)]
        extra = lambda v: own.choice(["", "", f',"source":"p{v % 3}"', f',"ts":{own.randint(1000 * topic.began, now())}'])
        topic.step("send", *(f"{v}{extra(v)}" for v in values))
        sent.extend(values)


def start(name, *more):
    return topic.agent("--token-file", "ingest", *more, source=name, spool=f"spool-{spool}")


name, spool = "a", 0
agent = start(name, "--from-beginning")
topic.await_reading(agent)
producer = threading.Thread(target=produce)
producer.start()
time.sleep(3)
for turn in range(12):
    began = time.time()
    need(eventually(lambda: os.path.getmtime(next(iter(glob.glob(f"spool-{spool}/*/checkpoint")), "ingest")) > began, 90, 0.02), "the take-over did not end: " + text_of(agent.log))
    say(f"reading after {time.time() - began:.1f} s")
    time.sleep(draw.uniform(0, draw.choice([0.5, 5])))
    need(agent.poll() is None, "the agent ended: " + text_of(agent.log))
    paused = draw.sample(["ams-1", "ams-2", "ams-3"], draw.choice([0, 1, 2]))
    for node in paused:
        c.pause(node)
    time.sleep(0.6 * len(paused))
    lives, last = draw.random() < 0.25, agent
    if not lives:
        kill(agent)
    for node in paused:
        c.resume(node)
    say(turn, name, "lives on" if lives else "was killed", "beside", paused)
    if turn == 0 or lives or draw.random() < 0.7:
        name, spool = draw.choice("abc"), turn + 1
    agent = start(name)
    if draw.random() < 0.3 and not lives:
        time.sleep(draw.uniform(1.5, 5))
        kill(agent)
        agent = start(name)
    need(last.wait(60) != 0, "the last agent went on")
is_over.set()
producer.join()
topic.step("send", 1)
topic.await_saved(1, agent)
time.sleep(5)
spool, last = 0, agent
agent = start("a")
last.wait(90)
topic.step("send", 2)
topic.await_saved(2, agent)
topic.stop(agent)
expected, saved = collections.Counter(sent + [1, 2]), collections.Counter(topic.saved())
verdict(int(expected != saved), f"of {expected.total()} rows, {(expected - saved).total()} are missing and {(saved - expected).total()} were saved twice")
