#!/usr/bin/env python3
"""One customer fills its quota at three nodes at once, and then renames all its rules as fast as it may. All are met. Its quota must hold, and alerts stay on time."""
import collections
from concurrent.futures import ThreadPoolExecutor
from rig import *

QUOTA = 2000


def scenario(c):
    token = c.braid("token", "--role", "analyst", "--tenant", "c8").stdout.strip()
    need(c.call("ams-1", "/v1/sql", "INSERT INTO holdings VALUES ('c8', '10.2.0.0/16')")[0] == 200, "no holding")
    c.probe("ams", 100, make_row=lambda: {"target": f"10.2.{random.randrange(256)}.1"})
    c.watch("ams-3", "customer_alerts")
    time.sleep(10); need(c.flowing(), "no windows")

    def load(node, method):
        rules = [dict(customer="c8", name=random.randbytes(8).hex(), kind="loss", prefix="10.2.0.0/16", threshold=1) for _ in range(QUOTA)]
        status, reply = c.call(node, "/v1/tables/rules/rows", json.dumps(rules), method=method, headers={"Authorization": "Bearer " + token})
        return status, reply.get("error")

    replies = collections.Counter(ThreadPoolExecutor().map(lambda node: load(node, "POST"), c.nodes))
    written = len(c.must("tables/rules/rows")["rows"])
    until = time.time() + 60
    while time.time() < until:
        replies[load(random.choice(list(c.nodes)), "PUT")] += 1
        time.sleep(.5)
    windows = c.seen["ams-3", "customer_alerts"]
    slowest = max(w["got"] - 1000 * w["window"] - 1000 for w in windows[10:])
    say(replies)
    need(replies[200, None] >= 3, "too few loads were taken")
    verdict(int(written > QUOTA or slowest > 2000 or bool(c.behind())), f"{written} rules after the race; at most {max(len(w['rows']) for w in windows)} alerts; the slowest window took {slowest} ms")


c = Cluster({"ams": 3}, LANTERNET + open(HOME + "/examples/customers.sql").read())
c.run(scenario)
