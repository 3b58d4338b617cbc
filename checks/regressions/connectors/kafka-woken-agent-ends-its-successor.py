#!/usr/bin/python3
"""An agent freezes. Another takes its group over, with the same source and a spool of its own. The first then wakes. It must exit, and the
second must go on. That is tried up to seven times. --control gives the second another source."""
from rig.far_topics import *

t = FarTopic()
old, producer = t.agent("--from-beginning"), Producer(t.kafka)
producer.flow(0.7)
for turn in range(1, 8):
    t.await_saved(producer.count + 1, old)
    old.send_signal(signal.SIGSTOP)
    new = t.agent(source=f"b{turn}" if CONTROL else "a", spool=f"spool-{turn}")
    time.sleep(6)
    t.await_saved(producer.count + 1, new)
    need(new.poll() is None, text_of(new.log))
    old.send_signal(signal.SIGCONT)
    need(eventually(lambda: old.poll() is not None, 60), "the first agent runs on")
    time.sleep(5)
    say("the woken agent:", text_of(old.log)[-400:])
    if new.poll() is not None:
        bug(f"no agent is left, since the successor exited with {new.returncode} too: {text_of(new.log).splitlines()[-1]}")
    old = new
producer.stop()
t.await_saved(producer.count - 1, old)
conclude(t.saved() != list(range(producer.count)) and "the records were not saved once each")
