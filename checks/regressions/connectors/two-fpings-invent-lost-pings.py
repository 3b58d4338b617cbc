#!/usr/bin/env python3
"""Two runs of fping -c write to the same pipe side by side. --control runs one after the other."""
from rig.pings import *

judge(f"fping -A -c 20 -p 200 127.0.0.1 {';' if CONTROL else '&'} fping -A -c 20 -p 250 127.0.0.2; wait", lambda printed: sum(summaries(printed)))
