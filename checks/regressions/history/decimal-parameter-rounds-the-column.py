#!/usr/bin/python3
"""psycopg asks Braid's port and PostgreSQL the same questions, with Decimal parameters that have fewer places than the column. The answers must be equal.
With --control each parameter has the column's four places."""
from decimal import Decimal
from rig.pgport import *

TABLE = "CREATE TABLE limits (k BIGINT PRIMARY KEY, loss DECIMAL(18, 4));"
number = lambda text: Decimal(text).quantize(Decimal("0.0001")) if CONTROL else Decimal(text)
QUESTIONS = {"SELECT k FROM limits WHERE loss = ANY(%s) ORDER BY k": [number("2"), number("1.25")],
             "SELECT k FROM limits WHERE loss <> ALL(%s) ORDER BY k": [number("1")],
             "SELECT coalesce(loss, %s) FROM limits ORDER BY k": number("0"),
             "SELECT sum(greatest(loss, %s)) FROM limits": number("1")}
connections, wrong = [server.connect() for server in (Braid(TABLE), Reference(TABLE))], []
for connection in connections:
    connection.execute("INSERT INTO limits VALUES (1, 0.6), (2, 1.25), (3, 1.3), (4, 2)")
for sql, value in QUESTIONS.items():
    ours, theirs = ([float(row[0]) for row in connection.execute(sql, [value])] for connection in connections)
    if ours != theirs:
        wrong.append(f"{sql} gives {ours}, not {theirs}")
conclude("; ".join(wrong))
