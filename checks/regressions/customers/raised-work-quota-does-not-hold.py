#!/usr/bin/env python3
"""A tenant uses up a small work_seconds, and the operator raises it to far more than was used. The tenant must be served again.
With --control the quota is large from the start."""
from rig.customers import *

c = Cluster({"ams": 3}, RECIPE, tenant_quotas={"work_seconds": 60 if CONTROL else 1, "connections": 1}).form()
token = token_of(c, "aurora")
say(c.call("ams-1", "/v1/select", "SELECT sum(hash(i)) FROM range(1500000000) t(i)", 70, token=token))
status, reply = c.call("ams-1", "/v1/tables/rules/rows", token=token)
need(CONTROL or status == 429, "the quota was not used up")
say(status, reply.get("error"))

c.file["tenant_quotas"] = {"work_seconds": 60, "connections": 100}
c.save()
events = lambda: c.request("ams-1", "/v1/queries/customer_alerts/windows", token=token)
held = events()
need(eventually(lambda: events().status == 200, 20), "the node did not read the file again")
time.sleep(10)
status, reply = c.call("ams-1", "/v1/tables/rules/rows", token=token)
conclude(status != 200 and f"10 s after the node took the new quota: {status} {reply}")
