#!/usr/bin/env python3
"""The outputs of real fpings are torn as two on one pipe were seen to tear them. No ping may count twice.
With --control the runs overlap with no line torn. No cluster is needed."""
from rig import *

need(shutil.which("fping"), "fping is not installed")


def fping(options, block):
    words = f"fping -A -i 1 -p 250 {options} -g 127.0.{block}.1 127.0.{block}.4".split()
    return subprocess.run(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout.splitlines(True)


def torn(line, other):
    return [line.replace(":", ":" + other, 1)]


ping, *summary = fping("-c 1 -D", 2)
times, one, two = fping("-C 7 -Q 1", 1), fping("-c 5 -Q 1", 1), fping("-c 5 -Q 1", 2)
CASES = {"the first total of -C": (7, times[:-4] + ([times[-4], ping] if CONTROL else torn(times[-4], ping)) + times[-3:] + summary),
         "two runs' first totals": (5, two[:-4] + one[:-4] + (two[-4:] + one[-4:] if CONTROL else torn(two[-4], one[-4]) + two[-3:] + one[-3:]))}
wrong = []
for name, (real, lines) in CASES.items():
    done = braid("agent", "--format", "fping", "--print", text="".join(lines))
    rows = need(collections.Counter(json.loads(line)["target"] for line in done.stdout.splitlines()), done.stderr)
    say(name, "exits", done.returncode, dict(rows))
    if max(rows.values()) > real:
        wrong.append(f"{name}: {max(rows.values())} rows for {real} pings")
conclude("; ".join(wrong))
