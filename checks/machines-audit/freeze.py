#!/usr/bin/env python3
"""freeze.py LOG PID FROM UNTIL PATTERN: stops a node as it logs a matching line between two epoch seconds, so that a power loss finds it there."""
import os, re, signal, sys, time

log, pid, begin, end, pattern = open(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3]), float(sys.argv[4]), sys.argv[5]
time.sleep(max(0, begin - time.time()))
log.seek(0, os.SEEK_END)
while time.time() < end:
    line = log.readline()
    if re.search(pattern, line):
        os.kill(pid, signal.SIGSTOP)
        print(f"froze at {time.time():.3f} after {line}", end="")
        break
    if not line:
        time.sleep(0.002)
else:
    print(f"never saw {pattern}")
