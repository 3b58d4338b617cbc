#!/usr/bin/env python3
"""A query keeps each customer's newest sum in a LATEST table, whose key is a VARCHAR. One late batch comes, with rows of two customers who have none in that second.
The table must take them, and the query must go on. --control: the key is a BIGINT."""
from rig import *

KEY = "v" if CONTROL else "t"
c = Cluster({"a": 3}, TOTALS + f"""CREATE QUERY newest AS WITH sums AS (SELECT {KEY}, COUNT(*) AS n, MAX(ts) AS seen FROM s GROUP BY {KEY})
                                   SELECT {KEY}, n FROM LATEST(TABLE sums, DESCRIPTOR(seen), DESCRIPTOR({KEY}));\n""").form()
Probe(c, c.nodes, "probe", lambda: [{"v": 1, "t": "aurora"}], "s")
console, other = c.watch("a-1", "newest"), c.watch("a-1", "q")
need(console.reaches(this_window() + 6, 40), "no windows")
ts = now() - 3000
status, reply = c.send(c.nodes, {"source": "backlog", "from": ts, "until": ts + 1, "last": True, "rows": [{"ts": ts, "v": 2, "t": "borealis"}, {"ts": ts, "v": 3, "t": "cirrus"}]})
need(status == 200 and reply["late_windows"], f"the batch was not late: {status} {reply}")
due = this_window() + 5
came = console.reaches(due, 30)
say("exited:", c.exited(), "the other query goes on:", bool(other.reaches(due, 15)), c.problems(), c.logged("OutOfBounds")[:1])
conclude("the query gives no more windows after one late batch" if not came else len(came["rows"]) != 3 and f"the table has {came['rows']}")
