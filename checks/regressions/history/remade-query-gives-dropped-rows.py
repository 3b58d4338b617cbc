#!/usr/bin/env python3
"""A query gives its rows to the wrong customer. It is dropped, and made again correctly from the past. SQL must then give what events give.
With --control the correct query gets another name."""
from rig.customers import *

c = Cluster({"ams": 3}, """CREATE STREAM s (ts TIMESTAMP NOT NULL, owner VARCHAR, upstream VARCHAR, note VARCHAR);
CREATE QUERY report WITH (tenant_column = 'customer') AS SELECT upstream AS customer, note FROM s;""").form()
tokens = {tenant: token_of(c, tenant) for tenant in ("aurora", "borealis")}
c.probe("ams", 1, "s", lambda: dict(owner="aurora", upstream="borealis", note="private to aurora"))
first = this_window() + 2
last = first + 9
c.windows("ams-1", "report", last, (last // 60 + 1) * 60 + 1, 90)
say("the operator looks:", granted(c, None, "select", "SELECT customer, count(*) AS n FROM report GROUP BY 1")["rows"])

name = "corrected" if CONTROL else "report"
say(c.must("queries/report", method="DELETE"))
time.sleep(5)
status, reply = c.api(f"queries?from={first}", f"CREATE QUERY {name} WITH (tenant_column = 'customer') AS SELECT owner AS customer, note FROM s")
if status in (409, 422):
    fine(f"it was refused: {reply}")
need(status == 200, reply)
time.sleep(3)
c.windows("ams-1", name, first, this_window())

wrong = []
question = f"SELECT customer, note FROM {name} WHERE window_time BETWEEN to_timestamp({first}) AND to_timestamp({last})"
for node in ("ams-1", "ams-2"):
    for tenant, token in tokens.items():
        events, answer = rows_in_events(c, token, name, first, last, node), granted(c, token, "select", question, node=node)["rows"]
        say(node, tenant, "has", len(events), "rows in events, and", len(answer), "in SQL", answer[:1])
        if events != answer:
            wrong.append(f"at {node} {tenant} has {len(events)} rows in events, but {len(answer)} in SQL {answer[:1]}")
conclude(wrong)
