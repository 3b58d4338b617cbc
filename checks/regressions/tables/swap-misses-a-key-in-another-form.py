#!/usr/bin/env python3
"""A swap from null must get 409 if its key has a row. Each table gets two such swaps, one after the other, whose key is an IPv4-mapped address,
such a prefix, or -0.0. With --control the keys are plain."""
from rig import *

KEYS = {"INET": "192.0.2.7", "CIDR": "192.0.2.0/24", "DOUBLE": 0.0} if CONTROL else {"INET": "::ffff:192.0.2.7", "CIDR": "::ffff:192.0.2.0/120", "DOUBLE": -0.0}
c = Cluster({"ams": 3}, TOTALS + "".join(f"CREATE TABLE by_{kind.lower()} (k {kind} PRIMARY KEY, v BIGINT);" for kind in KEYS)).form()
wrong = []
for kind, key in KEYS.items():
    table = "tables/by_" + kind.lower()
    c.must(table + "/swap", json.dumps([None, {"k": key, "v": 1}]))
    time.sleep(2)
    status = c.api(table + "/swap", json.dumps([None, {"k": key, "v": 2}]))[0]
    rows = c.must(table + "/rows")["rows"]
    if status != 409 or [row["v"] for row in rows] != [1]:
        wrong.append(f"the second swap of {key} got {status}, and left {rows}")
conclude("; ".join(wrong))
