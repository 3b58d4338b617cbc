#!/usr/bin/env python3
"""Each of many sources offers its only batch to all three nodes at once, with the rows in three orders, as one node pauses for 0.8 s.
Every offer must get the same receipt. --control: the rows are in one order."""
from rig import *
from rig.races import Racer, spread_trio

own_network()


def scenario(c):
    need(c.send(c.nodes, {"source": "first", "site": "ams", "rows": [{"v": 0, "t": ""}]})[0] == 200, "the site saves nothing")
    racer, count, end = Racer(c), 0, time.time() + (45 if CONTROL else 120)
    while time.time() < end:
        until = now()
        rows = [{"ts": until - 1 - k, "v": k, "t": ""} for k in range(3)]
        contests = [[{"source": f"p{count + n}", "site": "ams", "from": until - 250, "until": until, "last": True, "rows": rows if CONTROL else rows[k:] + rows[:k]}
                     for k in range(3)] for n in range(12)]
        count += len(contests)
        for (batch, *_), answers in zip(contests, racer.race(contests, 0.011, pause=True)):
            if any(status == 409 for status, _ in answers):
                time.sleep(3)
                again = c.send(c.nodes, batch)
                status, lines = c.export("ams-1", batch["from"] // 1000, until // 1000)
                kept = sum(line["source"] == batch["source"] for line in lines) if status == 200 else "unknown"
                say(batch, answers)
                bug(f"among {count} batches with no rival, one got {[status for status, _ in answers]}, and {again[0]} when sent again; lines in the export: {kept}")
        time.sleep(1.5)
    fine(f"none of {count} batches was refused")


spread_trio().run(scenario)
