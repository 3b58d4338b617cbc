#!/usr/bin/python3
"""psycopg asks Braid's port and PostgreSQL the same questions. A Decimal parameter is in a product, or beside a sum. The answers must be equal.
With --control each parameter has the column's two places."""
from decimal import Decimal
from rig.pgport import *

TABLE = "CREATE TABLE limits (k BIGINT PRIMARY KEY, loss DECIMAL(18, 2));"
number = lambda text: Decimal(text).quantize(Decimal("0.01")) if CONTROL else Decimal(text)
QUESTIONS = {"SELECT sum(CASE WHEN k = 1 THEN %s * k ELSE loss END) FROM limits": number("2"),
             "SELECT coalesce(loss, k * %s) FROM limits ORDER BY k": number("2"),
             "SELECT k FROM limits GROUP BY k HAVING sum(loss) = ANY(%s)": [number("1.254")]}
connections, wrong = [server.connect() for server in (Braid(TABLE), Reference(TABLE))], []
for connection in connections:
    connection.execute("INSERT INTO limits VALUES (1, 0.6), (2, 1.25), (3, 2)")
for sql, value in QUESTIONS.items():
    ours, theirs = ([float(row[0]) for row in connection.execute(sql, [value])] for connection in connections)
    if ours != theirs:
        wrong.append(f"{sql} gives {ours}, not {theirs}")
conclude("; ".join(wrong))
