#!/usr/bin/env python3
"""A restore is sent to a node that is cut off, and its client hangs up. It is sent again to the placer, and its query is then dropped.
The query must stay dropped when the cut heals. --control sends a CREATE in place of the first restore. RELEASE=DIR runs another built checkout."""
from rig import *
from rig.wide import WideCluster

CREATE = "CREATE QUERY extra AS SELECT MAX(v) AS most FROM s"
c = WideCluster({"ams": 3}, TOTALS)
c.home = os.environ.get("RELEASE", HOME)
c.token = os.environ["BRAID_TOKEN"] = c.braid("token", "--role", "admin").stdout.strip()
c.form()
placer = need(eventually(c.placer), "there is no placer")
away = c.others([placer])[0]
stands = lambda: "CREATE QUERY extra" in json.dumps(c.api("catalog", at=placer)[1])
drop = lambda: need(c.api("queries/extra", method="DELETE", at=placer)[0] == 200 and not stands(), "the drop failed")
need(c.api("sql", CREATE, at=placer)[0] == 200, "the query was not made")
backup = c.api("catalog", at=placer)[1]
drop()
time.sleep(6)

c.cut([away])
status, _ = c.call(away, *(("/v1/sql", CREATE) if CONTROL else ("/v1/catalog/restore", backup)), 2)
need(status == 0, f"the first try got {status}")
status, reply = c.api("catalog/restore", backup, at=placer)
need(status == 200 and stands(), f"the second try got {status} {reply}")
drop()
c.heal()
conclude(eventually(stands, 15) and "the dropped query is back")
