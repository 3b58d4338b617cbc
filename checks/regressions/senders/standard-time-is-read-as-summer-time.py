#!/usr/bin/env python3
"""Times in July with the zones that `date` prints in Panama and in Tunis, which have no summer time. Each must be read rightly, or be refused.
--control has them in January. No cluster is needed."""
from rig import *

month, wrong = "01" if CONTROL else "07", []
for zone, utc in ("EST", "15:40"), ("CET", "09:40"):
    text = f"2027-{month}-05 10:40 {zone}"
    open("in.csv", "w").write(f"ts,target,rtt_us\n{text},192.0.2.7,5\n")
    for options in [], ["--time-pattern", "yyyy-MM-dd HH:mm z"]:
        done = braid("agent", "--print", "--format", "csv", "in.csv", *options)
        if done.returncode:
            need("line 2" in done.stderr, done.stderr)
        elif (read := time.strftime("%R", time.gmtime(json.loads(done.stdout)["ts"] / 1000))) != utc:
            wrong.append(f"{text}{' with a pattern' * bool(options)} is {read} UTC, not {utc}")
conclude("; ".join(wrong))
