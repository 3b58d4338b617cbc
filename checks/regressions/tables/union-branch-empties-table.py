#!/usr/bin/env python3
"""A LATEST table has ten keys. A replacement lets more rows reach it, by one more branch of UNION ALL, with the same columns and key.
Another only lists the same columns in another order. Each must keep the rows, or get 409. --control widens a WHERE, and renames a column."""
import sys, time
from rig import *

SQL = "".join(f"CREATE STREAM {name} (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, v BIGINT);" for name in ("m", "m2"))
c = Cluster({"ams": dict(nodes=3, streams=["m", "m2"])}, SQL, heap="256m", patience=5)
ROWS = "SELECT ts, k, v FROM m WHERE "
TWO = f"{ROWS} v > 0 UNION ALL {ROWS} v < 0"
CHANGES = {"second_stream": (ROWS + "v > 0", ROWS + "v > 0 " + ("OR v = 0" if CONTROL else "UNION ALL SELECT ts, k, v FROM m2")),
           "third_branch": (TWO, TWO + (" OR v = 0" if CONTROL else f" UNION ALL {ROWS} v = 0")),
           "column_order": ("SELECT ts, k, v FROM m", "SELECT ts, k, v AS z FROM m" if CONTROL else "SELECT ts, v, k FROM m")}


def text(name, rows):
    return f"CREATE OR REPLACE QUERY {name} AS WITH t AS ({rows}) SELECT COUNT(*) AS n FROM LATEST(TABLE t, DESCRIPTOR(ts), DESCRIPTOR(k))"


def test():
    waiting = []
    Probe(c, c.nodes, "ams-probe", lambda: waiting.pop() if waiting else [])
    Probe(c, c.nodes, "ams-probe", list, "m2")
    for name, (first, _) in CHANGES.items():
        c.must("sql", text(name, first))
    consoles = {name: c.watch("ams-1", name) for name in CHANGES}

    def keys():
        goal = this_window() + 6
        need(all(console.reaches(goal) for console in consoles.values()), "no windows")
        return {name: console.reaches(goal)["rows"][0]["n"] for name, console in consoles.items()}

    time.sleep(3)
    waiting.append([{"k": k, "v": 1} for k in range(10)])
    need(set(keys().values()) == {10}, "the tables were not filled")
    answers = {name: c.api("sql", text(name, second))[0] for name, (_, second) in CHANGES.items()}
    after = keys()
    say("answers", answers, "keys", after)
    return "; ".join(f"{name} got {answers[name]} and has {n} keys of 10" for name, n in after.items() if n != 10)


c.form()
conclude(test())
