#!/usr/bin/env python3
"""40 customers fill their quotas with rules that are all met. Everyone's alerts must stay on time. --control: one customer."""
from rig.customers import *

c = Cluster({"ams": 3}, RECIPE, heap="1g").form()
c.probe("ams", 100, make_row=lambda: {"target": f"10.2.{random.randrange(256)}.1"})
c.watch("ams-3", "customer_alerts")
need(c.flowing(), "no alerts")
for tenant in range(1 if CONTROL else 40):
    c.must("sql", f"INSERT INTO holdings VALUES ('c{tenant}', '10.2.0.0/16')")
    c.must("tables/rules/rows", json.dumps([dict(customer=f"c{tenant}", name=f"{k}".ljust(170, "x"), kind="loss", prefix="10.2.0.0/16", threshold=1) for k in range(2000)]))
time.sleep(40)
conclude(not c.flowing(10) and f"the alerts are behind by {c.behind()} s")
