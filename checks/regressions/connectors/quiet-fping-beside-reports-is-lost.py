#!/usr/bin/env python3
"""A loop of `fping -q` pings a dead host beside an `fping -l -Q` with another target. --control has that one print a line for each ping."""
from rig.pings import *

own_network()
subprocess.run(["nft", "add table ip t; add chain ip t i { type filter hook input priority 0; }; add rule ip t i ip daddr 127.0.9.0/24 drop"], check=True)
c = Cluster({"ams": 3}, SQL).form()
first = this_window()
agent = tool("agent.log", "agent", "--format", "fping", "--to", c.urls(), "--spool", "spool", stdin=subprocess.PIPE)
need(eventually(lambda: "saved" in text_of("agent.log")), "the agent did not start")
steady = "timeout -s INT 31 fping -A -l -p 500 127.0.0.1" + " -Q 4" * (not CONTROL)
loop = "for i in $(seq 28); do fping -A -q -c 1 127.0.9.1; sleep 0.6; done"
subprocess.run(["bash", "-c", f"({steady} & {loop}; wait) 2>&1 | tee fping.txt"], stdout=agent.stdin)
agent.stdin.close()
status = agent.wait(60)
print(text_of("agent.log"))
real = need(text_of("fping.txt").count("127.0.9.1"), "fping sent nothing")
lost = sum(row["lost"] for event in c.windows("ams-1", "q", first, this_window()).values() for row in event["rows"])
verdict(int(lost != real), f"fping reported {real} lost pings, and the results have {lost}; the agent exited {status}")
