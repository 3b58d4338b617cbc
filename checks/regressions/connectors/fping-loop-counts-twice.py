#!/usr/bin/env python3
"""A shell loop of fping -Q runs, each stopped at the end of its first interval. --control stops each in its second."""
from rig.pings import *

# A report has a line for both targets, and a run's last is followed by two lines of totals.
totals = lambda printed: sum(sum(summaries(report)[2:]) for report in printed.split("["))
judge(f"for run in 1 2 3; do timeout -s INT {6.5 if CONTROL else 4.6} fping -A -l -Q 5 127.0.0.1 127.0.0.2; done", totals)
