#!/usr/bin/env python3
"""The machine of a site's only agent loses power, and the agent is back on its spool within seconds. Its new run must end the wait for the old one.
--control kills the agent, and keeps the power on."""
from rig import *

own_network()
subprocess.run("truncate -s 64M disk.img && mkfs.ext4 -q disk.img && mkdir disk && mount -o loop disk.img disk", shell=True, check=True)
c = Cluster({"ams": 3}, TOTALS).form()
console = Console(c, "ams-1", "q")
start = lambda log: tool(log, "agent", "--format", "jsonl", "--stream", "s", "--columns", "ts TIMESTAMP NOT NULL, v BIGINT, t VARCHAR",
                         "--to", c.urls(), "--source", "a", "--spool", "disk/spool", stdin=subprocess.PIPE)
waits = []
agent = start("0.log")
for run in range(1, 4):
    time.sleep(14)
    need(console.flows(), "no windows")
    os.killpg(agent.pid, signal.SIGSTOP)
    if not CONTROL:
        c.fail_disk("disk")
    kill(agent)
    c.remount("disk")
    agent, began = start(f"{run}.log"), time.time()
    console.flows()
    waits.append(round(time.time() - began, 1))
verdict(int(min(waits) > 8), f"after the three restarts, results went on in {waits} s")
