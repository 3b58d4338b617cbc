#!/usr/bin/python3
"""A site's only source is `tail -F rows | FILTER | braid agent`, at 500 rows a second with their own times. The filter can do about 4,000.
The agent is paused for 20 s. The held windows must have their rows, or count a missing source. --control leaves the filter out."""
from stalls import *
import stalls

stalls.CONTROL = False
c = site("s")
open("rows.py", "w").write("""import json, time
while True:
    print("\\n".join(json.dumps({"ts": int(time.time() * 1000), "metric": "m", "value": k}) for k in range(50)), flush=True)
    time.sleep(0.1)""")
open("filter.py", "w").write("""import sys, time
for n, line in enumerate(sys.stdin):
    print(line, end="", flush=True)
    if n % 10 == 0:
        time.sleep(0.002)""")
launch([sys.executable, "rows.py"], "rows.txt")
out, into = os.pipe()
launch(["sh", "-c", f"tail -n0 -s0.1 -F rows.txt {'' if CONTROL else f'| {sys.executable} filter.py'} > /dev/fd/{into}"], "tail.log", pass_fds=[into])
agent = Agent(c, "s", "--format", "jsonl", stdin=out)
short = agent.short(*stall([agent]), usual=500)
conclude(len(short) > 3 and f"{short.count(0)} held windows came empty, with no source missing, though each had 500 rows")
