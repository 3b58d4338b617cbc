#!/usr/bin/env python3
"""One whole run of `fping -c 4 -Q 2 -p 200 -t 3000` pings a dead target. The agent must take its file, and give 4 losses. With --control fping has no -t."""
from rig import *

own_network()
need(shutil.which("fping"), "fping is not installed")
subprocess.run(["nft", "table ip dead { chain i { type filter hook input priority 0; icmp type echo-request drop; }; }"], check=True)
subprocess.run(f"fping -c 4 -A -Q 2 -p 200 {'' if CONTROL else '-t 3000'} 127.0.0.2 > fping.txt 2>&1", shell=True)
done = braid("agent", "--format", "fping", "--print", "fping.txt")
print(text_of("fping.txt") + done.stderr)
rows = len(done.stdout.splitlines())
verdict(int((rows, done.returncode) != (4, 0)), f"4 lost pings gave {rows} rows, and the agent exited {done.returncode}")
