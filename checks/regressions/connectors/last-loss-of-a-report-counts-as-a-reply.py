#!/usr/bin/env python3
"""`fping -C 5 -Q 2 -p 200 -t 3000` loses its first ping, which times out after the last report. The rows must have that loss. With --control it has -c."""
from rig import *

own_network()
need(shutil.which("fping"), "fping is not installed")
subprocess.run(["nft", "table ip first { chain i { type filter hook input priority 0; icmp type echo-request icmp sequence 0 drop; }; }"], check=True)
printed = subprocess.getoutput(f"fping {'-c' if CONTROL else '-C'} 5 -A -Q 2 -p 200 -t 3000 127.0.0.2") + "\n"
done = braid("agent", "--format", "fping", "--print", text=printed)
print(printed + done.stderr)
need("4/4/0%" in printed, "fping's report is another")
times = [json.loads(line).get("rtt_us") for line in done.stdout.splitlines()]
verdict(int((len(times), times.count(None)) != (5, 1)), f"5 pings, of which 1 was lost, gave the times {times}; the agent exited {done.returncode}")
