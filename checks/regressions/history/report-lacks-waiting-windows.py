#!/usr/bin/env python3
"""Questions about 30 seconds that are over, of a query that still waits for some of their late rows, must have every window or be refused.
--control allows no lateness."""
from rig.asking import *

SPAN = "window_time >= to_timestamp({first}) AND window_time < to_timestamp({end})"
QUESTIONS = {"by plain comparisons": (10, "FROM q WHERE " + SPAN),
             "a second after its end": (1, "FROM q WHERE " + SPAN),
             "by a function of the time": (10, "FROM q WHERE date_bin(INTERVAL '30 seconds', window_time, to_timestamp({first})) = to_timestamp({first})"),
             "outside a subquery": (10, "FROM (SELECT * FROM q) WHERE " + SPAN)}
c = Cluster({"a": 3}, TOTALS if CONTROL else TOTALS.replace("QUERY q", "QUERY q WITH (allowed_lateness = '35 s')")).form()
Probe(c, c.nodes, "p", lambda: [{"v": 1}], "s")
time.sleep(45)
wrong = []
for name, (age, rest) in QUESTIONS.items():
    end = this_window() - age
    status, reply = c.call("a-1", "/v1/select", "SELECT count(*) AS n " + rest.format(first=end - 30, end=end), 90)
    rows = reply["rows"] if status == 200 else reply
    say(name, status, rows)
    need(status in (200, 503), rows)
    if status == 200 and rows != [{"n": 30}]:
        wrong.append(f"asked {name}, it has {rows[0]['n']} of 30 windows")
conclude(wrong)
