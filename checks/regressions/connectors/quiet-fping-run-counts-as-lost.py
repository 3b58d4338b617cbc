#!/usr/bin/env python3
"""A run of fping with -q follows one without, on the same pipe. --control has them in the other order."""
from rig.pings import *

runs = ["fping -A -c 5 -p 200 127.0.0.1", "fping -A -q -c 20 -p 100 127.0.0.2"]
judge("; ".join(reversed(runs) if CONTROL else runs), lambda printed: sum(summaries(printed)))
