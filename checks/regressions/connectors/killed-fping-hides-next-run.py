#!/usr/bin/env python3
"""An fping -Q is killed after its first report, and a quiet run pings the same target. --control stops the first with SIGINT."""
from rig.pings import *

# The second run's times must span the first's, so it has many more pings, and there are three tries.
TARGETS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
SIGNAL = "INT" if CONTROL else "KILL"


def totals(printed):
    """A target's last two summaries are the first run's report or totals, and the second run's totals."""
    return sum(sum(summaries("\n".join(re.findall(target + " .*", printed)))[-2:]) for target in TARGETS)


judge("; ".join(f"timeout --foreground -s {SIGNAL} 3 fping -A -l -p 700 -Q 2 {target}; fping -A -q -p 20 -t 500 -c 300 {target}"
                for target in TARGETS), totals)
