#!/usr/bin/env python3
"""0.4 saves two one-offs. After the upgrade, the line that 0.4 exported for one is posted back, and the other, which has an
Idempotency-Key and a field that has since become a column, is sent again. Each must count once.
RELEASE_0_4 names a built checkout of 0.4. --control: this release saves them."""
import collections
from rig import *

own_network()
PATH, KEY = "/v1/streams/measurements/batches", {"Idempotency-Key": "a"}
OLD = HOME if CONTROL else os.environ["RELEASE_0_4"]


def scenario(c):
    first = now() // 1000
    export = lambda: [json.loads(line) for line in c.call("ams-1", f"{PATH}?from={first}&to={now() // 1000}")[1].splitlines()]
    keyed = {"source": "keyed", "rows": [{"target": "10.0.0.1", "rtt_us": 5, "hops": 7}]}
    need(c.call("ams-1", PATH, {"source": "exported", "rows": [{"target": "10.0.0.1"}]})[0] == 200, "not saved")
    line = export()[0]
    need(c.call("ams-1", PATH, keyed, headers=KEY)[0] == 200, "not saved")
    for node in c.nodes:
        c.kill(node)
    c.home = HOME
    for node in c.nodes:
        c.start(node)
    need(c.ready(*c.nodes), "the upgrade failed")
    need(c.call("ams-1", "/v1/sql", "ALTER STREAM measurements ADD COLUMN hops BIGINT")[0] == 200, "no column")
    time.sleep(2)
    answers = c.call("ams-1", PATH, keyed, headers=KEY), c.call("ams-1", PATH, line)
    need(all(status == 200 for status, _ in answers), "a resend was refused")
    counts = collections.Counter(batch["source"] for batch in export())
    verdict(int(max(counts.values()) > 1), f"saved so many times: {dict(counts)}")


cluster = Cluster({"ams": 3}, LANTERNET)
cluster.home = OLD
cluster.run(scenario)
