#!/usr/bin/env python3
"""A one-off's export line is posted back to its site. Its row had no ts; in the control it had one."""
from rig import *


def test(c):
    c.form()
    first = now() // 1000 - 1
    row = {"v": 1, "ts": now()} if CONTROL else {"v": 1}

    def saved():
        status, lines = c.export("a-1", first, now() // 1000)
        if status != 200:
            unclear(f"the export got {status}: {lines}")
        return [line for line in lines if line["rows"]]

    if c.send(["a-1"], {"source": "x", "rows": [row]})[0] != 200:
        unclear("the one-off was not saved")
    before = saved()
    say(before, c.send(["a-1"], before[0]))
    time.sleep(2)
    after, last = saved(), now() // 1000
    counted = sum(event["rows"][0]["n"] for event in c.windows_in_time("a-1", "q", first, last).values())
    (fine if len(after) == len(before) else bug)(f"{len(before)} exported lines became {len(after)}, and the windows count {counted} rows")


test(Cluster({"a": 3}, TOTALS, jit=True, patience=6))
