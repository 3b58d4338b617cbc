#!/usr/bin/env python3
"""A query and a table are made while a node is cut off. A question about either must get an answer there, or a refusal that is not final.
--control: no cut."""
from rig.asking import *

own_network()
c = Cluster({"ams": 3}, TOTALS).form()
c.must("sql", "CREATE TABLE earlier (k BIGINT PRIMARY KEY); INSERT INTO earlier VALUES (1)")
placer = need(eventually(c.placer, 30), "no placer")
away = next(node for node in c.nodes if node != placer)
if not CONTROL:
    c.cut([away])
time.sleep(8)
made = c.api("sql", "CREATE TABLE owners (k BIGINT PRIMARY KEY); CREATE QUERY fresh AS SELECT COUNT(*) AS n FROM s", at=placer)
need(made[0] == 200, f"the script got {made}")
time.sleep(3)
wrong = []
for question in "SELECT count(*) FROM owners", "SELECT count(*) FROM fresh":
    answer(c, placer, question)
    if (found := ask(c, away, question))[0] not in (0, 200, 429, 503):
        wrong.append(found)
conclude(wrong and f"{placer} answers, but {away} gives {wrong}")
