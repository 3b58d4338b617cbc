#!/usr/bin/env python3
"""The manual's `fping -l -A -D` feeds an agent. The probe has no route to its target for 8 s, and then every ping is answered until fping is stopped.
The results may show loss during the outage, but none after it. With --control the route stays, and the pings are dropped on their way."""
from rig import *
from rig.pings import SQL

own_network()
need(shutil.which("fping"), "fping is not installed")
address = lambda verb: subprocess.run(["ip", "address", verb, "192.0.2.7/32", "dev", "lo"], check=True)
address("add")
c = Cluster({"ams": 3}, SQL).form()
first = this_window()
agent = tool("agent.log", "agent", "--format", "fping", "--to", c.urls(), "--source", "probe", "--spool", "spool", stdin=subprocess.PIPE)
need(eventually(lambda: "saved" in text_of("agent.log")), "the agent did not start")
fping = subprocess.Popen("fping -l -A -D 192.0.2.7".split(), stdout=agent.stdin, stderr=agent.stdin)
at_end.append(fping.kill)
time.sleep(3)
if CONTROL:
    c.nft("table ip cut { chain i { type filter hook input priority 0; icmp type echo-request drop; }; }")
else:
    address("delete")
time.sleep(8)
c.heal() if CONTROL else address("add")
healed = this_window() + 4
time.sleep(12.5)
fping.send_signal(signal.SIGINT)
fping.wait()
agent.stdin.close()
status = agent.wait(60)
lost = {number: row["lost"] for number, event in c.windows("ams-1", "q", first, this_window()).items() for row in event["rows"] if row["lost"]}
during, after = sum(n for w, n in lost.items() if w <= healed), [n for w, n in lost.items() if w > healed]
verdict(int(sum(after) > 1), f"the outage shows {during} lost pings, and the sound seconds after it show {after}; the agent exited {status}")
