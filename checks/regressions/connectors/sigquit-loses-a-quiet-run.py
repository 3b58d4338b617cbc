#!/usr/bin/env python3
"""One `fping -q -c 100` gets SIGQUIT after a second, to show how far it is. All its pings must count. With --control it gets no signal."""
from rig.pings import *

c = Cluster({"ams": 3}, SQL).form()
first = this_window()
agent = tool("agent.log", "agent", "--format", "fping", "--to", c.urls(), "--source", "probe", "--spool", "spool", stdin=subprocess.PIPE)
need(eventually(lambda: "saved" in text_of("agent.log")), "the agent did not start")
fping = subprocess.Popen("fping -q -c 100 -p 80 127.0.0.1".split(), stdout=agent.stdin, stderr=subprocess.STDOUT)
time.sleep(1.2)
if not CONTROL:
    fping.send_signal(signal.SIGQUIT)
need(fping.wait() == 0, "fping failed")
agent.stdin.close()
status, last = agent.wait(60), this_window()
print(text_of("agent.log"))
sent = sum(row["sent"] for event in c.windows("ams-1", "q", first, last).values() for row in event["rows"])
verdict(int(sent != 100), f"fping sent 100 pings, and the results have {sent}; the agent exited {status}")
