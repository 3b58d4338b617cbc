#!/usr/bin/env python3
"""0.5 commits a script that ends each of its placers. This release must open that cluster, have all the data, and take the script when it is sent again.

It needs a built 0.5 in RELEASE_0_5. --swap poisons it by swapping two queries' tables, and --control not at all."""
from rig import *
from rig.placers import judge_deaths

count = lambda name, rows: f"CREATE OR REPLACE QUERY {name} AS SELECT COUNT(*) AS n FROM {rows};"
latest = lambda view: f"LATEST(TABLE {view}, DESCRIPTOR(ts), DESCRIPTOR(k))"
listed = ", ".join(str(k) for k in range(30, 100))  # So long that the two releases give its table different ids.
c = Cluster({"ams": 3}, f"""CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL);
CREATE VIEW low AS SELECT ts, k FROM m WHERE k < 30;
CREATE VIEW high AS SELECT ts, k FROM m WHERE k IN ({listed});""" + count("a", latest("low")) + count("b", latest("high")))
c.home = need(os.environ.get("RELEASE_0_5"), "RELEASE_0_5 is not set")
c.token = c.braid("token", "--role", "admin").stdout.strip()
c.form()
time.sleep(4)
need(c.send(c.nodes, {"source": "p", "rows": [{"k": k} for k in range(100)]}, stream="m")[0] == 200, "no receipt")
time.sleep(4)
before = this_window() - 1
if "--swap" in sys.argv:
    script, expected = count("a", latest("high")) + count("b", latest("low")), [70, 30]
else:
    script = "CREATE TABLE owners (k BIGINT, PRIMARY KEY (k));" + count("a", latest("low") + " WHERE k > 9 AND k NOT IN (SELECT k FROM owners)")
    expected = [20, 70]
if not CONTROL:
    c.call("ams-2", "/v1/queries", script, 8)
    need(eventually(lambda: len(c.exited()) >= 2, 60), "0.5 survived the script")
c.kill(*[node for node in c.nodes if node not in c.exited()])
c.home = HOME
c.form()
c.must("queries", script)
judge_deaths(c, 20)
counts = lambda window: [c.windows("ams-1", name, window, window)[window]["rows"][0]["n"] for name in "ab"]
found = counts(before), counts(this_window() + 5)
conclude(found != ([30, 70], expected) and f"the queries counted {found[0]} before the script, and {found[1]} after it")
