#!/usr/bin/env python3
"""A swap of an unchanged row must succeed if nothing else is under way. An admin swaps after a DELETE by a condition has been acknowledged.
Then an admin swaps several tenants' rows at once, and each tenant swaps its own after all of those have been acknowledged.
With --control there is no DELETE, and the admin's swaps go one by one."""
from rig.customers import *

c = Cluster({"ams": 3}, TOTALS + "CREATE TABLE t (customer VARCHAR PRIMARY KEY, v BIGINT) WITH (tenant_column = 'customer');").form()
tokens = {name: token_of(c, name) for name in "abcd"}
row = lambda name, v: {"customer": name, "v": v}
swap = lambda name, v, token=None: c.call("ams-1", "/v1/tables/t/swap", json.dumps([row(name, v), row(name, v + 1)]), token=token)
c.must("tables/t/rows", json.dumps([row(name, 0) for name in ["staff", *tokens]]))
wrong = collections.Counter()

if not CONTROL:
    c.must("sql", "DELETE FROM t WHERE v < 0")
v, end = 0, time.time() + 4
while time.time() < end:
    status, reply = swap("staff", v)
    v += status == 200
    if status == 409:
        wrong["after the DELETE, " + reply["error"]] += 1
    time.sleep(0.1)

statuses = []
for name in tokens:
    thread = spawn(lambda name: statuses.append(swap(name, 0)[0]), name)
    if CONTROL:
        thread.join()
need(eventually(lambda: statuses == [200] * len(tokens), 30), "the admin's swaps failed")
time.sleep(3)
for name, token in tokens.items():
    status, reply = swap(name, 1, token)
    if status == 409:
        wrong["after the admin's swaps, " + reply["error"]] += 1
conclude(wrong and f"sound swaps got 409: {dict(wrong)}")
