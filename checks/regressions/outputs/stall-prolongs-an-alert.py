#!/usr/bin/env python3
"""A row appears once. 50 s later, results stall for 6 s. The alert must resolve 70 to 75 s after its row.
With --restart, one of three console nodes restarts in place of the stall. With --control nothing happens."""
from rig import *

url, firing = alertmanager()
c = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY trouble AS SELECT 'link-7' AS link FROM s;",
            alertmanager={"urls": [url], "queries": ["trouble"]}).form()
need(c.watch("ams-1", "trouble").flows(60), "no results came")
c.must("streams/s/batches", {"source": "by-hand", "rows": [{"v": 1}]})
seen = time.time()
need(eventually(firing, 20), "no alert fired")
time.sleep(seen + 50 - time.time())
if "--restart" in sys.argv:
    c.kill("ams-3")
    c.start("ams-3")
elif not CONTROL:
    for node in "ams-2", "ams-3":
        c.pause(node)
    time.sleep(6)
    for node in "ams-2", "ams-3":
        c.resume(node)
eventually(lambda: not firing(), 200)
lasted = time.time() - seen
late = [event["window"] - int(seen) for event in c.seen["ams-1", "trouble"] if event["got"] > 1000 * event["window"] + 3500]
verdict(int(lasted > 78), f"the alert resolved {lasted:.0f} s after its row; these seconds' windows were over 2.5 s late at ams-1: {late}")
