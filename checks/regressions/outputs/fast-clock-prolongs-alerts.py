#!/usr/bin/env python3
"""One console node's clock is 40 s fast. A row appears for five seconds and then never again. --control leaves the clock alone."""
from rig import *

url, firing = alertmanager()
cluster = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY trouble AS SELECT 'link-7' AS link FROM s;", jit=True, patience=10, alertmanager={"urls": [url], "queries": ["trouble"]}).form()
library = need(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "libfaketime is not installed")[0]
open("clock", "w").write("+0\n")
cluster.kill("ams-3")
cluster.start("ams-3", LD_PRELOAD=library, FAKETIME_TIMESTAMP_FILE=WORK + "/clock", FAKETIME_CACHE_DURATION="1",
              FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0")
need(cluster.ready("ams-3"), "the node did not come back")
open("clock", "w").write("+0\n" if CONTROL else "+40\n")
time.sleep(8)
for _ in range(5):
    need(cluster.call("ams-1", "/v1/streams/s/batches", {"source": "by-hand", "rows": [{"v": 1}]})[0] == 200, "a row was not saved")
    seen = time.time()
    time.sleep(1)
need(eventually(firing, 10), "no alert fired")
eventually(lambda: not firing(), 200)
lasted = time.time() - seen
verdict(int(lasted > 85), f"the alert resolved {lasted:.0f} s after its row was last seen")
