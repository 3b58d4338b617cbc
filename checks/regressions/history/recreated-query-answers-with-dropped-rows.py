#!/usr/bin/env python3
"""A query is asked about, dropped, and created again with a corrected text from its old first window, as the refusal of a replacement in the past
advises. SQL must give the rows that consoles get. --control: the corrected query has a new name."""
from rig.asking import *

c = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT);", retention="9m").form()
need(c.command("query", "create", "-", text="CREATE QUERY q AS SELECT v AS total FROM s; CREATE QUERY r AS SELECT v AS a FROM s;").returncode == 0, "not created")
time.sleep(3)
first = this_window()
for v in (1, 2, 3):
    save(c, "ams", [{"v": v}])
    time.sleep(1)
last = this_window()
time.sleep(13)
need([row["total"] for row in answer(c, "ams-1", "SELECT total FROM q ORDER BY 1")] == [1, 2, 3], "wrong at first")
for name in "qr":
    need(c.command("query", "drop", name).returncode == 0, "not dropped")
time.sleep(3)
q, r = ("q2", "r2") if CONTROL else "qr"
text = f"CREATE QUERY {q} AS SELECT 100 * v AS total FROM s; CREATE QUERY {r} AS SELECT 100 * v AS total FROM s;"
need(eventually(lambda: c.command("query", "create", "-", "--from", str(first), text=text).returncode == 0, 30, 2), "not created again")
wrong = []
for name in (q, r):
    shown = [row["total"] for event in c.windows("ams-1", name, first, last).values() for row in event["rows"]]
    need(shown == [100, 200, 300], f"consoles got {shown}")
time.sleep(12)
for name in (q, r):
    for node in ("ams-1", "ams-2"):
        told = [row["total"] for row in answer(c, node, f"SELECT total FROM {name} ORDER BY window_time")]
        say(node, name, told)
        if told != shown:
            wrong.append(f"{name} at {node} is {told}")
conclude(wrong and f"consoles get {shown}, but in SQL " + ", ".join(wrong))
