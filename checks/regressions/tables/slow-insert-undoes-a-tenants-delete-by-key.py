#!/usr/bin/env python3
"""Nothing fails. A tenant's INSERT waits behind two reads at a far node, and its client hangs up after a second. The tenant then deletes
that key at another node. The row must stay deleted. --control: an admin sends the DELETE."""
from rig import *
from rig.wide import WideCluster


def scenario(c):
    token, tried = c.braid("token", "--role", "analyst", "--tenant", "c7").stdout.strip(), 0
    c.must("sql", "INSERT INTO rules VALUES ('c7', 0)")
    for key in range(1, 26):
        for _ in range(2):
            spawn(c.call, "tyo-1", "/v1/tables/rules/rows")
        time.sleep(0.05)
        began = time.time()
        if c.call("tyo-1", "/v1/sql", f"INSERT INTO rules VALUES ('c7', {key})", 1, token=token)[0]:
            continue
        time.sleep(random.uniform(0.1, 0.7))
        gap = time.time() - began
        status, _ = c.call("ams-1", "/v1/sql", f"DELETE FROM rules WHERE k = {key}", token=None if CONTROL else token)
        time.sleep(1.5)
        tried += status == 200
        if status == 200 and any(row["k"] == key for row in c.must("tables/rules/rows")["rows"]):
            bug(f"in try {tried}, a DELETE by key was sent {gap:.2f} s after the unanswered INSERT and got 200, yet the row is there")
    need(tried >= 15, f"only {tried} INSERTs took over a second")
    fine(f"all {tried} rows stayed deleted")


RULES = "CREATE TABLE rules (who VARCHAR NOT NULL, k BIGINT, PRIMARY KEY (who, k)) WITH (tenant_column = 'who');"
WideCluster({"ams": 1, "nyc": 1, "tyo": 1}, TOTALS + RULES).run(scenario)
