#!/usr/bin/env python3
"""An ASOF JOIN with a fixed table whose rows have a valid_from in the past must give the row that holds now. --control: the table has a primary key."""
from rig import *

ROWS = "VALUES (1, '2020-01-01', 100), (1, '2025-01-01', 80), (1, '2200-01-01', 60)"
TABLE = "CREATE TABLE targets (k BIGINT, valid_from TIMESTAMP, millis BIGINT" + (f", PRIMARY KEY (k, valid_from)); INSERT INTO targets {ROWS};" if CONTROL else f") AS {ROWS};")
QUERY = "CREATE QUERY q AS SELECT DISTINCT t.millis FROM s ASOF JOIN targets t ON s.k = t.k AND s.ts >= t.valid_from;"


def scenario(c):
    status, reply = c.api("queries", (TABLE + QUERY).encode())
    if status == 400:
        bug(f"the query was refused: {reply['error']}")
    need(status == 200, reply)
    Probe(c, c.nodes, "p", lambda: [{"k": 1}], "s")
    number = this_window() + 5
    rows = c.windows("a-1", "q", number, number)[number]["rows"]
    verdict(int(rows != [{"millis": 80}]), f"it gave {rows}")


Cluster({"a": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT);").run(scenario)
