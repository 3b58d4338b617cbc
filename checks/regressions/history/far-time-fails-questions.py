#!/usr/bin/env python3
"""One row has nanoseconds in a second TIMESTAMP column. Unless it is rejected, questions about the other rows must still be answered.
--control: that row has milliseconds too."""
from rig.asking import *

c = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT, sent TIMESTAMP);\nCREATE QUERY q AS SELECT v, sent FROM s;").form()
save(c, "ams", [{"v": 1, "sent": now()}] * 5)
say("the odd row:", c.post("ams-1", {"source": "odd", "rows": [{"v": 2, "sent": now() * (1 if CONTROL else 10**6)}]}))
save(c, "ams", [{"v": 3, "sent": now()}] * 5)
failed = []
for question in ["SELECT * FROM q WHERE v <> 2", "SELECT * FROM s WHERE source <> 'odd'", "SELECT v, ts - sent AS delay FROM s WHERE v <> 2",
                 "SELECT v, sent::date FROM s WHERE v <> 2"]:
    status, rows = ask(c, "ams-1", question, 20)
    say(question, "->", status, len(rows) if status == 200 else rows)
    if status != 200 or len(rows) != 10:
        failed.append(f"{question} gets {status} {rows}")
conclude(failed and f"{len(failed)} of 4 questions fail: {failed[0]}")
