#!/usr/bin/env python3
"""Names that the catalog accepts must not defeat questions: a stream's column called window_time, a query that is called as a stream is, and one
whose name differs from another's only in capitals. Refusing such a name is right too. --control: harmless names."""
from rig.asking import *

c = Cluster({"ams": 3}, TOTALS).form()
column, like_stream, like_query = ("seen_time", "s2", "Q2") if CONTROL else ("window_time", "s", "Q")
wrong = []


def accepted(text):
    done = c.command("query", "create", "-", "--streams", text=text).returncode == 0
    need(done or not CONTROL, "refused: " + text)
    time.sleep(2)
    return done


if accepted(f"ALTER STREAM s ADD COLUMN {column} BIGINT;"):
    save(c, "ams", [{"v": 1, "t": "a", column: 7}])
    replies = [ask(c, "ams-1", f"SELECT {item} FROM s", 20) for item in ("*", column, column + "_")]
    say(replies)
    star, plain, suffixed = [status == 200 and 7 in rows[0].values() for status, rows in replies]
    if not (star and (plain or suffixed)):
        wrong.append(f"SELECT *, {column} and {column}_ get {[status for status, _ in replies]}")
for name, victim in ((like_stream, "s"), (like_query, "q")):
    answer(c, "ams-1", f"SELECT count(*) FROM {victim}")
    if accepted(f'CREATE QUERY "{name}" AS SELECT v FROM s;'):
        status, rows = ask(c, "ams-1", f'SELECT count(*) FROM "{victim}"', 20)
        if status != 200:
            wrong.append(f'beside a query "{name}", FROM "{victim}" gets {status} {rows}')
conclude("; ".join(wrong))
