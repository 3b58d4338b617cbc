#!/usr/bin/env python3
"""A question takes the staff between 8 and 40 s. A tenant with 60 s of work a minute must get its answer too. With --control the staff asks again."""
from rig.customers import *

c = Cluster({"ams": 3}, RECIPE, tenant_quotas={"work_seconds": 60}).form()
token = None if CONTROL else token_of(c, "aurora")
granted(c, None, "select", "SELECT 1")
count, took = 25_000_000, 0
while took < 8:
    count, began = 2 * count, time.time()
    question = f"SELECT sum(hash(i)) FROM range({count}) t(i)"
    granted(c, None, "select", question)
    took = time.time() - began
need(took < 40, "the machine is too uneven")
began = time.time()
status, reply = c.call("ams-1", "/v1/select", question, 70, token=token)
need(status == 200 or time.time() - began < 55, "the machine is too uneven")
conclude(status != 200 and f"a question of {took:.0f} s got {status} {reply}")
