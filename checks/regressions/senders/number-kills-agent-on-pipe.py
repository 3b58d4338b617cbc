#!/usr/bin/env python3
"""One line on a pipe has a number with a huge exponent. --control makes that line bad in another way."""
from rig import *

cluster = Cluster({"ams": 3}, text_of(HOME + "/examples/lanternet.sql"), jit=True, patience=10).form()
good = '{"target": "192.0.2.7", "rtt_us": 5}\n'
bad = '{"target": "192.0.2.7", "rtt_us": "x"}\n' if CONTROL else '{"target": "192.0.2.7", "rtt_us": 5, "id": 12e45678901234}\n'
done = braid("agent", "--format", "jsonl", "--to", cluster.urls(), "--spool", "spool", text=good + bad + good * 10)
print(done.returncode, *done.stderr.splitlines()[:3], sep="\n")
saved = int(need(__import__("re").findall(r"(\d+) saved", done.stderr), "no summary")[-1])
verdict(0 if saved >= 11 else 1, f"{saved} of the 11 good rows were saved, and the agent exited {done.returncode}")
