#!/usr/bin/env python3
"""A table is created and filled while one node is cut off from its peers. That node may answer 503, but must not say that there is
no such table. --control: no cut."""
from rig import *

own_network()


def scenario(c):
    if not CONTROL:
        c.unplug(["ams-3"], http=False)
    time.sleep(8)
    for text in ("CREATE TABLE rules (k BIGINT PRIMARY KEY)", "INSERT INTO rules VALUES (1)"):
        need(c.api("sql", text, at="ams-1")[0] == 200, text + " failed")
    answers = {"INSERT": c.call("ams-3", "/v1/sql", "INSERT INTO rules VALUES (2)"), "GET rows": c.call("ams-3", "/v1/tables/rules/rows"),
               "POST rows": c.call("ams-3", "/v1/tables/rules/rows", '[{"k": 3}]'), "SELECT": c.call("ams-3", "/v1/select", "SELECT * FROM rules")}
    say(answers)
    conclude({call: answer for call, answer in answers.items() if answer[0] in (400, 404)})


c = Cluster({"ams": 3}, TOTALS + "CREATE TABLE older (k BIGINT PRIMARY KEY);")
c.by_group = True
c.run(scenario)
