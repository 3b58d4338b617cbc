#!/usr/bin/env python3
"""An agent is restarted on the pipe of an `fping -l -Q 3` that goes on. Two reports later, fping is stopped with SIGINT. No ping may count twice.
With --control it is stopped five reports later."""
from rig.pings import *

c = Cluster({"ams": 3}, SQL).form()
first = this_window()
output, into = os.pipe()
start = lambda: tool("agent.log", "agent", "--format", "fping", "--to", c.urls(), "--source", "probe", "--spool", "spool", stdin=output)
agent = start()
fping = subprocess.Popen("fping -l -A -p 100 -Q 3 127.0.0.1".split(), stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
at_end.append(fping.kill)
subprocess.Popen(["tee", "fping.txt"], stdin=fping.stdout, stdout=into)
os.close(into)
await_reports = lambda count: need(eventually(lambda: len(summaries(text_of("fping.txt"))) >= count), "fping doesn't report")
time.sleep(1)
await_reports(7)
time.sleep(1)
kill(agent, signal.SIGTERM)
agent = start()
await_reports(12 if CONTROL else 9)
time.sleep(1)
fping.send_signal(signal.SIGINT)
status, last, real = agent.wait(60), this_window(), summaries(text_of("fping.txt"))[-1]
print(text_of("agent.log"))
sent = sum(row["sent"] for event in c.windows("ams-1", "q", first, last).values() for row in event["rows"])
verdict(int(sent > real), f"fping sent {real} pings, and the results have {sent}; the second agent exited {status}")
