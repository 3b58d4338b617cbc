#!/usr/bin/python3
"""A group's only agent is killed and started again. Some seconds later the broker loses power, and returns. The agent must go on by itself.
--control kills the broker with no loss of power."""
from rig.far_topics import *
from rig.faults import Faults

need(os.getuid() == 0, "it needs root, for a disk of its own")
subprocess.run("truncate -s 1G disk.img && mkfs.ext4 -q disk.img && mkdir disk && mount -o loop disk.img disk && mkdir disk/data && ln -s disk/data kafka-data", shell=True, check=True)
t = FarTopic()
agent, producer = t.agent("--from-beginning"), Producer(t.kafka)
producer.send({"v": 0})
t.await_saved(0, agent)
subprocess.run(["sync", "-f", "disk"])
time.sleep(7)  # Until the group's log has reached blocks that the sync didn't.
kill(agent)
agent = t.agent()
time.sleep(7)
need(agent.poll() is None, text_of(agent.log))
t.kafka.process.send_signal(signal.SIGSTOP)
if not CONTROL:
    Faults().fail_disk("disk")
kill(t.kafka.process)
Faults().remount("disk")
t.kafka.start()
producer.send({"v": 1})
t.await_saved(1, agent)
say(text_of(agent.log)[-600:])
if agent.poll() is not None:
    bug(f"the group's only agent exited with {agent.returncode}: {text_of(agent.log).splitlines()[-1]}")
conclude(t.saved() != [0, 1] and f"saved: {t.saved()}")
