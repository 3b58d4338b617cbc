#!/usr/bin/env python3
"""One member of a trio has a wrong clock. Rows are saved, and asked about, at a node whose clock is right. Each answer must have every row that
had its receipt. --control: all clocks are right."""
from rig.asking import *

c = Cluster({"ams": 3}, TOTALS)
c.clock("ams-1", 0)
c.form()
Probe(c, ["ams-2", "ams-3"], "p", lambda: [{"v": 0}], "s", period=0.9)
COUNT, saved, short = "SELECT count(*) AS n FROM s WHERE v = 1", 0, []
answer(c, "ams-3", COUNT)
c.clock("ams-1", 0 if CONTROL else -3)
time.sleep(4)
for saved in range(1, 13):
    need(c.post("ams-3", {"source": "once", "rows": [{"v": 1}]})[0] == 200, "not saved")
    status, rows = ask(c, "ams-3", COUNT)
    if status == 200 and rows != [{"n": saved}]:
        short.append(f"{rows[0]['n']} of {saved}")
    time.sleep(1.05 - time.time() % 1)
c.clock("ams-1", 0 if CONTROL else 30)
time.sleep(4)
status, rows = ask(c, "ams-3", COUNT)
conclude("; ".join([f"with one clock 3 s slow, {len(short)} of 12 answers lacked a row with a receipt ({short[:3]})"] * bool(short)
                   + [f"with it 30 s fast, the two sound members are not asked: {status} {rows}"] * ((status, rows) != (200, [{"n": saved}]))))
