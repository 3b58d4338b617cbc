#!/usr/bin/env python3
"""At the PostgreSQL port, a DELETE must remove what a SELECT with its condition shows, or be refused. It needs psycopg.

The conditions have a column as LIKE's pattern, or a number with an exponent. --control writes the same values as plain constants."""
import psycopg
from rig import *

c = Cluster({"ams": 3}, TOTALS)
postgres = port()
c.site("ams")["nodes"][0]["postgres"] = f"127.0.0.1:{postgres}"
c.save()
c.form()
c.must("sql", "CREATE TABLE rules (id BIGINT, name VARCHAR, pattern VARCHAR, nanos BIGINT, share DOUBLE, PRIMARY KEY (id));")
FILL = r"""INSERT INTO rules VALUES (1, 'ams_1', 'ams\_%', 1799607153000000000, 0.1e0), (2, 'fra_1', 'fra\_%', 1799607153000000100, 0.3e0),
                                    (3, 'nyc1', 'nyc%', 1799607154000000000, 0.5e0);"""
CONDITIONS = ([r"name NOT LIKE 'ams\_%'", "nanos <= 1799607153000000000", "share <= 0.1 + 0.2"] if CONTROL else
              ["name NOT LIKE pattern", "'ams_7' LIKE pattern", "nanos <= 1.799607153e18", "share = 1e-1 + 2e-1"])
session = psycopg.connect(f"host=127.0.0.1 port={postgres} user=braid password={c.token}", autocommit=True)
ids = lambda condition: {row[0] for row in session.execute("SELECT id FROM rules WHERE " + condition)}
wrong = []
for condition in CONDITIONS:
    c.must("sql", FILL)
    shown = ids(condition)
    try:
        session.execute("DELETE FROM rules WHERE " + condition)
    except psycopg.Error as refusal:
        say(condition, "is refused:", refusal)
        continue
    removed = {1, 2, 3} - ids("true")
    if removed != shown:
        wrong.append(f"{condition} showed {sorted(shown)} and removed {sorted(removed)}")
conclude("; ".join(wrong))
