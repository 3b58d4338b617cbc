#!/usr/bin/env python3
"""Under 0.5, the retention is raised before any row has expired. After the upgrade, a question must still count every row.
RELEASE_0_5 names a built checkout of 0.5. --control has the longer retention from the start."""
from rig.asking import *

COUNT = "SELECT count(*) AS n FROM s"
c = Cluster({"a": 3}, TOTALS, retention="1h" if CONTROL else "80s")
c.home = need(os.environ.get("RELEASE_0_5"), "RELEASE_0_5 must name a built checkout of 0.5")
c.form()
save(c, "a", [{"v": v} for v in range(100)])
time.sleep(50)
c.must("retention", {"retention_s": 3600}, "PUT")
need(answer(c, "a-1", COUNT) == [{"n": 100}], "0.5 lacks rows")
c.kill(*c.nodes)
c.home = HOME
c.form()
found = answer(c, "a-1", COUNT)
conclude(found != [{"n": 100}] and f"0.5 counted 100 rows, and a minute later the upgraded cluster, which keeps an hour, answers {found}")
