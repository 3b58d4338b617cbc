#!/usr/bin/env python3
"""A BIGINT is compared with 1.5, and a DECIMAL(10, 2) with 1.249. Both are sent as text of no type, as node-postgres sends every number.
Each answer must be exact, or an error. --control sends them as numerics."""
import operator
from decimal import Decimal
from rig.pgport import *

LIMITS = "CREATE TABLE limits (id BIGINT, loss DECIMAL(10, 2), PRIMARY KEY (id));"
ROWS = [{"id": 1, "loss": Decimal("1.24")}, {"id": 2, "loss": Decimal("1.25")}, {"id": 3, "loss": Decimal("1.26")}]
servers, wrong = (Braid(LIMITS), Reference(LIMITS)), []
for server in servers:
    server.psql("INSERT INTO limits VALUES " + ", ".join("({id}, {loss})".format(**row) for row in ROWS))
for column, text in ("id", "1.5"), ("loss", "1.249"):
    for sign, holds in (">", operator.gt), ("=", operator.eq), ("<=", operator.le):
        name, question = f"{column} {sign} {text}", f"SELECT id FROM limits WHERE {column} {sign} %s ORDER BY 1"
        ours, theirs = on_both(servers, name, lambda server: [key for key, in server.connect().execute(question, [Decimal(text) if CONTROL else text])])
        right = [row["id"] for row in ROWS if holds(row[column], Decimal(text))]
        need(theirs.error or theirs.answer == right, "PostgreSQL gives another answer")
        need(not (CONTROL and ours.error), f"a numeric is refused: {ours.error}")
        if not ours.error and ours.answer != right:
            wrong.append(f"{name} gives {ours.answer}, not {right}")
conclude("; ".join(wrong))
