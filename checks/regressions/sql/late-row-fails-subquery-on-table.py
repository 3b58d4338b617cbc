#!/usr/bin/env python3
"""A LATEST keeps each key's newest row above its limit, which a subquery reads from a table with a primary key. It must take a late row.
--control: a join reads the limit."""
from rig import *

ABOVE = "JOIN limits l ON l.k = s.k WHERE v > most" if CONTROL else "WHERE v > (SELECT MAX(most) FROM limits l WHERE l.k = s.k)"
SQL = f"""CREATE TABLE limits (k BIGINT, most BIGINT, PRIMARY KEY (k));
INSERT INTO limits VALUES (1, 10), (2, 10);
CREATE QUERY q AS WITH breaches AS (SELECT ts, s.k, v FROM s {ABOVE})
SELECT k, v FROM LATEST(TABLE breaches, DESCRIPTOR(ts), DESCRIPTOR(k));"""


def scenario(c):
    def send(source, second, rows):
        batch = {"source": source, "from": second * 1000, "until": second * 1000 + 1, "last": True, "rows": [{"ts": second * 1000, **row} for row in rows]}
        return c.send(c.nodes, batch)[1]["late_windows"]

    c.must("queries", SQL.encode())
    second, late = this_window() + 4, [{"k": 1, "v": 30}, {"k": 2, "v": 40}]
    need(send("early", second, [{"k": 1, "v": 20}]) == [], "the first row was late")
    c.windows("a-1", "q", second + 3, second + 3)
    need(send("behind", second + 1, late) == [second + 1], "the last rows were not late")
    last = this_window() + 3
    rows = c.windows("a-1", "q", last, last)[last]["rows"]
    verdict(int(rows != late), f"the newest rows are {late}, and the table has {rows}")


Cluster({"a": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT, v BIGINT);").run(scenario)
