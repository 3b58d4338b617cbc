#!/usr/bin/env python3
"""One customer replaces its 2,000 rules again and again, with new names and within all its quotas. Others must still read and change theirs,
and the operator must get a backup. With --control the names stay the same."""
import uuid
from rig.customers import *

c = Cluster({"ams": 3}, RECIPE).form()
busy, other = token_of(c, "aurora"), token_of(c, "borealis")
c.probe("ams")
c.must("sql", "INSERT INTO holdings VALUES ('aurora', '10.9.0.0/16'), ('borealis', '10.0.0.0/16')")
RULE = "INSERT INTO rules (customer, name, kind, prefix, threshold) VALUES ('borealis', 'edge', 'loss', '10.0.0.0/16', 5)"
granted(c, other, "sql", RULE)

loads, end = 0, time.time() + 130
while loads < 80 and time.time() < end:
    rules = [dict(customer="aurora", name=f"{uuid.UUID(int=k) if CONTROL else uuid.uuid4()} " + "loss at the edge " * 8, kind="loss",
                  prefix=f"10.9.{k % 256}.0/24", threshold=5) for k in range(2000)]
    status, reply = c.call(c.nodes[loads % 3], "/v1/tables/rules/rows", json.dumps(rules), method="PUT", token=busy)
    loads += status == 200
    if status not in (0, 200, 429, 503):
        break
    time.sleep(0.1 if status == 200 else 1)
say(loads, "loads were taken; the last answer was", status, reply)
need(loads, "no load was taken")
time.sleep(15)

answers = {"the other's read": ask(c, other, "tables/rules/rows"), "the other's INSERT": ask(c, other, "sql", RULE),
           "the other's DELETE": ask(c, other, "sql", "DELETE FROM rules WHERE name = 'edge'"), "the backup": ask(c, None, "catalog"),
           "the admin's DELETE": ask(c, None, "sql", "DELETE FROM rules WHERE customer = 'aurora'")}
refused = {what: answer for what, answer in answers.items() if answer[0] != 200}
say(refused, c.problems())
conclude(refused and f"after {loads} loads of one tenant: " + ", ".join(f"{what} got {status}" for what, (status, _) in refused.items()))
