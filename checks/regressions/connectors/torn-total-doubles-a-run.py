#!/usr/bin/env python3
"""A loop of `fping -Q` shares a pipe with a busy fping that has other targets. Now and then a line of that one lands inside the first line of the loop's totals.
No ping may count twice. With --control each has a filter of its own, which passes on whole lines."""
from rig.pings import *

whole = "2>&1 | grep --line-buffered ''" * CONTROL
judge(f"fping -c 450 -A -p 100 -t 2000 -i 1 -g 127.0.2.1 127.0.2.60 {whole} & "
      f"for n in $(seq 16); do fping -c 25 -A -Q 1 -p 100 -t 2000 -i 1 -g 127.0.1.1 127.0.1.12; done {whole}; wait", lambda _: 450 * 60 + 16 * 25 * 12)
