#!/usr/bin/env python3
"""Two SERIALIZABLE transactions at the PostgreSQL port read a counter, and each writes it back plus one. One of them must fail, or the level be refused.
--control runs one after the other. Needs psycopg."""
import psycopg
from rig import *

c = Cluster({"ams": 3}, TOTALS + "CREATE TABLE counters (k BIGINT, n BIGINT, PRIMARY KEY (k));")
c.site("ams")["nodes"][0]["postgres"] = address = f"127.0.0.1:{port()}"
c.save()
c.form().must("sql", "INSERT INTO counters VALUES (1, 0)")
sessions = [psycopg.connect(f"postgresql://x:{c.token}@{address}/x", autocommit=True) for _ in range(2)]


def add_one(session):
    session.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    n, = session.execute("SELECT n FROM counters").fetchone()
    yield
    session.execute(f"INSERT INTO counters VALUES (1, {n + 1})")
    session.execute("COMMIT")
    yield


one, other = map(add_one, sessions)
try:
    for transaction in (one, one, other, other) if CONTROL else (one, other, one, other):
        next(transaction)
except psycopg.Error as error:
    verdict(0 if error.sqlstate in ("0A000", "40001") else 2, error)
n = c.must("tables/counters/rows")["rows"][0]["n"]
conclude(n != 2 and f"both transactions committed, and the counter is {n}")
