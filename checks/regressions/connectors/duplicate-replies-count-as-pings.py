#!/usr/bin/env python3
"""The network delivers each reply twice to an `fping -l`. Each ping must give one row. With --control it delivers them once."""
from rig.pings import *

own_network()
if not CONTROL:
    subprocess.run(["nft", "table ip twice { chain o { type filter hook output priority 0; icmp type echo-reply dup to 127.0.0.1 device lo; }; }"], check=True)
judge("timeout -s INT 7.5 fping -l -A -D 127.0.0.2", lambda printed: len(set(re.findall(r": \[(\d+)],", printed))))
