#!/usr/bin/env python3
"""A stream, a table, a query and two columns are made while a node is cut off. That node may answer 503, but must neither deny them nor
leave them out in silence. Nor may its backup lack a table that was made while it was paused. --control: no faults."""
from rig import *

own_network()
c = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;").form()
c.must("sql", "CREATE TABLE earlier (k BIGINT PRIMARY KEY); INSERT INTO earlier VALUES (1)")
placer = need(eventually(c.placer, 30), "no placer")
away = next(node for node in c.nodes if node != placer)
begin = now() - 500
need(c.post(placer, dict(source="p", **{"from": begin}, until=begin + 1, last=True, rows=[dict(ts=begin, v=1)]))[0] == 200, "no batch was saved")
time.sleep(8)
early = f"TIMESTAMP '{time.strftime('%F %T', time.gmtime(begin // 1000 + 2))}'"


def make(script):
    need((made := c.api("sql", script, at=placer))[0] == 200, f"the script got {made}")


if not CONTROL:
    c.cut([away])
time.sleep(8)
make("CREATE STREAM later (ts TIMESTAMP NOT NULL); CREATE TABLE rules (k BIGINT PRIMARY KEY); CREATE QUERY fresh AS SELECT COUNT(*) AS n FROM s;"
     "ALTER STREAM s ADD COLUMN added BIGINT; CREATE OR REPLACE QUERY q AS SELECT COUNT(*) AS n, SUM(v) AS total FROM s")
time.sleep(3)
wrong = {}
for path, body in [("tables/rules", None), ("tables/rules/rows", None), ("tables/rules/rows", '[{"k": 1}]'), ("sql", "INSERT INTO rules VALUES (2)"),
                   ("queries/fresh", None), ("queries/fresh/explain", None), ("streams/later", None), ("select", f"SELECT total FROM q WHERE window_time < {early}"),
                   *([] if CONTROL else [("queries/fresh/windows", None), ("streams/later/batches?from=1&to=1", None)])]:
    status, reply = c.call(away, "/v1/" + path, body, timeout=30)
    say(path, status, reply)
    if status not in (200, 503):
        wrong[path] = status
for columns in "*", "v":
    status, reply = c.call(away, "/v1/select", f"SELECT {columns} FROM s WHERE site = 'ams' AND ts < {early}", timeout=30)
    say(columns, status, reply)
    if not (status == 200 if columns == "v" else status == 503 or "added" in str(reply)):
        wrong["SELECT " + columns] = reply
c.heal()
time.sleep(5)
need(c.call(away, "/v1/queries/none")[0] == 404, "a name that nobody has got no 404")

for number, seconds in enumerate([1, 3, 8]):
    if not CONTROL:
        c.pause(away)
    time.sleep(seconds)
    make(f"CREATE TABLE paused{number} (k BIGINT PRIMARY KEY); INSERT INTO paused{number} VALUES (1)")
    threading.Timer(.3, c.resume, [away]).start()
    status, backup = c.call(away, "/v1/catalog", timeout=40)
    say("backup", status, str(backup)[-200:])
    if status == 200 and not backup.get("may_be_old") and f"paused{number}" not in [table["table"] for table in backup.get("tables", [])]:
        wrong[f"the backup after {seconds} s"] = "lacks a table"
    time.sleep(5)
conclude(wrong)
