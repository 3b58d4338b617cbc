#!/usr/bin/env python3
"""Times that name a zone, in the hours that its clocks repeat and skip. --control gives the zone with --zone. No cluster is needed."""
from rig import *

taken = []
for local, zone in ("2027-10-31 02:30", "CET"), ("2027-10-31 02:30", "Europe/Amsterdam"), ("2027-03-28 02:30", "Europe/Amsterdam"):
    text = local if CONTROL else f"{local} {zone}"
    open("in.csv", "w").write(f"ts,target,rtt_us\n{text},192.0.2.7,5\n")
    done = braid("agent", "--print", "--format", "csv", "in.csv", *(["--zone", zone] if CONTROL else []))
    if done.returncode:
        need("line 2" in done.stderr, done.stderr)
    elif (read := time.strftime("%F %R UTC", time.gmtime(json.loads(done.stdout)["ts"] / 1000))) != "2027-10-31 01:30 UTC" or zone != "CET":
        taken.append((text, read))
verdict(1 if taken else 0, f"guessed: {taken}")
