#!/usr/bin/env python3
"""A query gains a column `v`, and its reader is then replaced by a text that filters its LATEST by that column, in a subquery.
The replacement must be refused, or give what its text means. --control puts the condition in parentheses, and changes nothing else."""
from rig import *

LATEST = "LATEST(TABLE sums, DESCRIPTOR(window_time), DESCRIPTOR(k))"
reader = lambda name, more="": f"CREATE OR REPLACE QUERY {name} AS SELECT COUNT(*) AS n FROM s WHERE EXISTS (SELECT 1 FROM {LATEST} l WHERE l.k = s.k{more});"
CONDITION = " AND (v > 100)" if CONTROL else " AND v > 100"
c = Cluster({"ams": 3}, """CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, v BIGINT);
CREATE STREAM limits (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, v BIGINT);
CREATE QUERY sums AS SELECT k, COUNT(*) AS n FROM limits GROUP BY k;""" + reader("hits"))
c.form()
first = c.must("queries", "CREATE OR REPLACE QUERY sums AS SELECT k, COUNT(*) AS n, MAX(v) AS v FROM limits GROUP BY k;")["queries"][0]["first_window"]
need(eventually(lambda: this_window() > first + 2), "the replacement did not take over")
status, reply = c.api("queries", reader("hits", CONDITION))
say("the replacement gets", status, str(reply)[:400])
if status == 409:
    fine("it is refused, since the table would start empty")
need(status == 200, "the text was not accepted")
twin = c.must("queries", reader("twin", CONDITION))
first = max(reply["queries"][0]["first_window"], twin["queries"][0]["first_window"])
need(eventually(lambda: this_window() > first + 1), "the queries did not begin")

# Key 1 has a large v in the table and small ones in the stream, and key 2 the other way round.
need(c.send(c.nodes, {"source": "x", "rows": [{"k": 1, "v": 500}, {"k": 2, "v": 5}]}, stream="limits")[0] == 200, "no receipt")
time.sleep(3)
need(c.send(c.nodes, {"source": "y", "rows": [{"k": 1, "v": 5}] * 3 + [{"k": 2, "v": 500}] * 70})[0] == 200, "no receipt")
last = this_window() + 2
events = {name: c.windows("ams-2", name, first, last).values() for name in ("hits", "twin")}
counts = {name: sum(row["n"] for event in windows for row in event["rows"]) for name, windows in events.items()}
say(counts, "marked:", [event["window"] for event in events["hits"] if event.get("partial")])
need(counts["twin"] == 3, "a new query with the text does not count 3 rows")
conclude(counts["hits"] != 3 and f"the replaced query counts {counts['hits']} rows, and a new one with the same text 3")
