#!/usr/bin/env python3
"""A text constant is a key of some grouping sets, so it must be null in the others. --control has a number in its place."""
from rig import *
from rig.asking import ask

c = Cluster({"a": 3}, "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT); CREATE TABLE t (k BIGINT PRIMARY KEY);").form()
c.must("sql", "INSERT INTO t VALUES (1), (2);")
key, wrong = 5 if CONTROL else "all", []
for grouping, expected in {"ROLLUP (1)": [(key, 2), (None, 2)], "GROUPING SETS ((z), (k))": [(key, 2), (None, 1), (None, 1)]}.items():
    status, rows = ask(c, "a-1", f"SELECT {key!r} AS z, count(*) AS n FROM t GROUP BY {grouping}", 40)
    need(status in (200, 400, 422), f"the question got {status} {rows}")
    say(grouping, status, rows)
    if status == 200 and collections.Counter((row["z"], row["n"]) for row in rows) != collections.Counter(expected): wrong.append(f"{grouping} gives {rows}")
conclude(wrong)
