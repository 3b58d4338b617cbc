#!/usr/bin/env python3
"""In DuckDB's dialect, v.abs() is abs(v). Questions about raw rows must give the same answer with either. --control: only the usual spelling."""
from rig.asking import *

c = Cluster({"ams": 3}, TOTALS).form()
save(c, "ams", [{"v": v if v % 2 else -v, "t": "x" * (v % 50) + "Y"} for v in range(1, 201)])
wrong = []
for question, dotted, usual in [("SELECT v FROM s ORDER BY {} DESC LIMIT 3", "v.abs()", "abs(v)"),
                                ("SELECT v, {} AS size FROM s ORDER BY size DESC LIMIT 3", "v.abs()", "abs(v)"),
                                ("SELECT v FROM s ORDER BY {} DESC, v LIMIT 3", "t.length()", "length(t)"),
                                ("SELECT count(*) AS n FROM s WHERE {} = 'xy'", "t.lower()", "lower(t)"),
                                ("SELECT {} AS n FROM s", "v.sum()", "sum(v)")]:
    right, asked = answer(c, "ams-1", question.format(usual)), question.format(usual if CONTROL else dotted)
    status, rows = ask(c, "ams-1", asked, 20)
    say(asked, "->", status, rows, "; right:", right)
    if status == 200 and rows != right:
        wrong.append(f"{asked} gives {[row['v'] for row in rows]} for {[row['v'] for row in right]}")
conclude("; ".join(wrong))
