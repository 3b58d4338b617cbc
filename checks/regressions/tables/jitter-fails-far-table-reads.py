#!/usr/bin/env python3
"""A node outside the table trio reads 40,000 rows (3.6 MB) over wide links with 50 ms of jitter and no loss. It must answer.
--control has 5 ms of jitter. RELEASE=DIR runs another built checkout."""
from rig import *
from rig.wide import WideCluster

c = WideCluster({"ams": 1, **{site: dict(nodes=1, streams=[]) for site in ("nyc", "tyo", "los")}},
                NUMBERS + "CREATE TABLE notes (k VARCHAR PRIMARY KEY, v BIGINT);", heap="1g", jit=True)
c.home = os.environ.get("RELEASE", HOME)
c.token = os.environ["BRAID_TOKEN"] = c.braid("token", "--role", "admin").stdout.strip()
c.form()
need("tyo-1" not in c.must("trios").get("table_trio", []), "the reader is in the table trio")
for _ in range(4):
    c.must("tables/notes/rows", json.dumps([{"k": os.urandom(40).hex(), "v": n} for n in range(10_000)]))
c.wan("delay", ["tyo-1"], c.others(["tyo-1"]), 100, 5 if CONTROL else 50)
statuses = []
for _ in range(3):
    time.sleep(11)  # A fetch's rate is forgotten after 10 s.
    began = now()
    statuses.append(c.call("tyo-1", "/v1/tables/notes/rows")[0])
    say(statuses[-1], "after", now() - began, "ms")
conclude(statuses != 3 * [200] and f"the reads got {statuses}")
