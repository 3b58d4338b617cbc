#!/usr/bin/env python3
"""One customer has a quota of 10,000 rules and writes them, and all are met. Another's alert must stay on time. --control: 30 rules.
--starved: the nodes have small heaps and no optimising compiler."""
from rig import *

COUNT, STARVED = 30 if CONTROL else 10_000, "--starved" in sys.argv


def scenario(c):
    token = c.braid("token", "--role", "analyst", "--tenant", "c8").stdout.strip()
    need(c.call("ams-1", "/v1/sql", """INSERT INTO holdings VALUES ('c7', '10.0.0.0/16'), ('c8', '10.2.0.0/16');
        INSERT INTO rules (customer, name, kind, prefix, threshold) VALUES ('c7', 'r', 'loss', '10.0.0.0/16', 5)""")[0] == 200, "no rule")
    c.probe("ams", 100, make_row=lambda: {"target": f"10.{random.choice([0, 2])}.{random.randrange(256)}.1"})
    c.call("ams-1", "/v1/streams/route_changes/batches", {"source": "x", "rows": [{"prefix": f"10.2.{k}.0/24", "kind": "announce", "origin_as": 5, "peer": "p"} for k in range(256)]})
    c.watch("ams-3", "customer_alerts")
    time.sleep(10); need(c.flowing(), "no alerts")
    for part in range(10):
        rules = [dict(customer="c8", name=f"{k}".ljust(170, "x"), kind=("loss", "origin")[k // 10 % 2], prefix="10.2.0.0/16", threshold=1, origin_as=k + 100) for k in range(part, COUNT, 10)]
        status, reply = c.call("ams-2", "/v1/tables/rules/rows", json.dumps(rules), headers={"Authorization": "Bearer " + token})
        need(status in (200, 422), str(reply))
    written = sum(rule["customer"] == "c8" for rule in c.must("tables/rules/rows")["rows"])
    need(written >= min(COUNT, 9000), f"only {written} rules were taken")
    say(written, "rules")
    time.sleep(70)
    delays = [w["got"] - 1000 * w["window"] - 1000 for w in c.seen["ams-3", "customer_alerts"]]
    say("delays in ms:", delays[::4], c.ends)
    verdict(int(bool(c.behind()) or min(delays[-10:]) > 2000), f"the last windows came after {delays[-3:]} ms")


c = Cluster({"ams": 3}, LANTERNET + open(HOME + "/examples/customers.sql").read())
c.file["tenant_quotas"] = {"rows": 10_000}
c.save()
if not STARVED:
    c.java = "-Xmx2g -XX:ActiveProcessorCount=2"
c.run(scenario)
