#!/usr/bin/env python3
"""A question needs 30 MB of a site that is 80 ms away, and a trio may send 256 MiB. It is asked at each node of the other site. --control: it needs a few bytes."""
from rig import *

own_network()


def scenario(c):
    for _ in range(30):
        need(c.call("ams-1", "/v1/streams/s/batches", {"source": "p", "rows": [{"ts": now(), "pad": random.randbytes(2500).hex()} for _ in range(400)]})[0] == 200, "not saved")
    time.sleep(2)
    failed = []
    for node in c.at["nyc"] * 2:
        began, (status, reply) = time.time(), c.call(node, "/v1/select", f"SELECT count({'' if CONTROL else 'DISTINCT'} pad) AS n FROM s", 200)
        say(node, "%.1f s" % (time.time() - began), status, reply)
        if status != 200 or reply["rows"] != [{"n": 12000}]: failed.append((node, status, reply))
    verdict(1 if failed else 0, f"{len(failed)} of 6 questions failed {failed[:1]}")


c = Cluster({site: {"nodes": 3, "streams": ["s"]} for site in ("ams", "nyc")}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, pad VARCHAR);", places=PLACES)
c.wide_area()
c.run(scenario)
