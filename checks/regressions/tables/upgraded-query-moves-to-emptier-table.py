#!/usr/bin/env python3
"""0.4 makes a query with a filtered LATEST of 100 keys. After the upgrade, another query reads that LATEST with no filter, and the first
is replaced so that its filter goes. It must keep its keys, or be refused. --control makes no other query."""
from rig import *

TABLE = "SELECT COUNT(*) AS n FROM LATEST(TABLE placed, DESCRIPTOR(ts), DESCRIPTOR(site, k))"
c = Cluster({"ams": 3}, f"""CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, v BIGINT);
CREATE VIEW placed AS SELECT ts, site, k, v FROM m;
CREATE QUERY known AS {TABLE} WHERE site = 'ams';""")
c.home = need(os.environ.get("RELEASE_0_4"), "RELEASE_0_4 is not set")
c.token = c.braid("token", "--role", "admin").stdout.strip()
c.form()


def keys():
    window = this_window() + 8
    return c.windows("ams-1", "known", window, window)[window]


time.sleep(4)
need(c.send(c.nodes, {"source": "p", "rows": [{"k": k, "v": 1} for k in range(100)]}, stream="m")[0] == 200, "no receipt")
time.sleep(4)
c.stop()
c.home = HOME
c.form()
if not CONTROL:
    c.must("queries", f"CREATE QUERY other AS {TABLE};")
need(keys()["rows"] == [{"n": 100}], "the upgraded query lacks keys")
status, reply = c.api("queries", f"CREATE OR REPLACE QUERY known AS {TABLE};")
say("the replacement gets", status, str(reply)[:200])
need(status in (200, 409), "the replacement failed")
event = keys()
conclude(event["rows"] != [{"n": 100}] and f"the replacement got {status}, and the query that had 100 keys now gives {event}")
