#!/usr/bin/env python3
"""A table with a primary key is filled with a million short rows, as for a full routing table, in several changes. A question must count all that were acknowledged.
--control: 100,000 rows."""
from rig.asking import *

c = Cluster({"ams": 3}, TOTALS, heap="6g", jit=True).form()
need(c.command("query", "create", "-", text="CREATE TABLE owners (prefix CIDR, customer VARCHAR NOT NULL, origin_as BIGINT, PRIMARY KEY (prefix));").returncode == 0, "not created")
saved = 0
for change in range(1 if CONTROL else 10):
    rows = [{"prefix": f"{10 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24", "customer": f"Customer Networks {n % 5000}", "origin_as": 64512 + n % 1000}
            for n in range(saved, saved + 100_000)]
    status, reply = c.api("tables/owners/rows", json.dumps(rows), at="ams-1")
    if status in (413, 422):
        break
    need(status == 200, f"the change got {status} {reply}")
    saved += len(rows)
    found = ask(c, "ams-1", "SELECT count(*) AS n FROM owners", 20)
    say(saved, "rows:", found)
status, page = c.api("tables/owners/rows", at="ams-1")
verdict(int(found != (200, [{"n": saved}])), f"the table has {saved} rows, its page gives {status} with {len(page.get('rows', []))}, and the question {found}")
