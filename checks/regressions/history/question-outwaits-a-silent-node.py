#!/usr/bin/env python3
"""The node that answers a `braid sql` question freezes, which its client can't tell from a loss of power. The command must end within 90 s,
or WAIT seconds, since a question has 60. With --control the node is killed, which closes the connection."""
from rig import *

c = Cluster({"ams": 3}, TOTALS).form()
question = tool("question.log", "sql", "SELECT sum(hash(a.range * b.range) % 7) FROM range(1000000) a, range(100000) b")
time.sleep(12)
need(question.poll() is None, "the question ended early: " + text_of("question.log"))
if CONTROL:
    c.kill("ams-1")
else:
    os.killpg(c.processes["ams-1"].pid, signal.SIGSTOP)
    at_end.append(lambda: kill(c.processes["ams-1"]))
began = time.time()
ended = eventually(lambda: question.poll() is not None, int(os.environ.get("WAIT", 90)))
verdict(int(not ended), f"after {time.time() - began:.0f} s, the exit status is {question.poll()}, and the command has said {text_of('question.log')!r}")
