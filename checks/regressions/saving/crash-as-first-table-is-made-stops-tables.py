#!/usr/bin/env python3
"""The cluster's first table with a primary key is made, and one node crashes just then. Tables must work on the two that remain.
The control has the same crash after the table's first change."""
from rig.layout import *

c = Cluster({"a": 3}, TOTALS, patience=6).form()
need(may_stop(c, "a-3"), "the cluster did not settle")
placer = need(eventually(c.placer), "no placer")
victim = "a-2" if placer == "a-3" else "a-3"
if not CONTROL:
    c.kill(victim)
status, reply = c.api("sql", "CREATE TABLE k (id BIGINT PRIMARY KEY, x BIGINT);", at=placer, seconds=20)
if status in (409, 503) and not CONTROL:
    fine(f"the table is refused: {reply}")
need(status == 200, f"the table got {status} {reply}")
if CONTROL:
    need(c.api("sql", "INSERT INTO k VALUES (1, 1);", at=placer)[0] == 200 and may_stop(c, victim), "the table did not settle")
    c.kill(victim)
status, reply = c.api("sql", "INSERT INTO k VALUES (2, 2);", at=placer, seconds=45)
say(c.problems())
conclude(status != 200 and f"with {victim} alone down, the table that was confirmed takes no change for 45 s: {status} {reply}")
