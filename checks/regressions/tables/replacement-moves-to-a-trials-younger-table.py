#!/usr/bin/env python3
"""A query reads a LATEST of 100 keys. Its new text, with one more column in the table, is first tried under another name, and then replaces it.
The query must keep its keys, or the replacement must be refused. --control makes no trial."""
from rig import *

text = lambda view: f"SELECT COUNT(*) AS n FROM LATEST(TABLE {view}, DESCRIPTOR(ts), DESCRIPTOR(k));"
c = Cluster({"ams": 3}, f"""CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, a BIGINT, b BIGINT);
CREATE VIEW narrow AS SELECT ts, k, a FROM m; CREATE VIEW wide AS SELECT ts, k, a, b FROM m;
CREATE QUERY known AS {text("narrow")}""").form()


def keys():
    window = this_window() + 8
    return c.windows("ams-1", "known", window, window)[window]


time.sleep(4)
need(c.send(c.nodes, {"source": "p", "rows": [{"k": k, "a": 1, "b": 2} for k in range(100)]}, stream="m")[0] == 200, "no receipt")
need(keys()["rows"] == [{"n": 100}], "the query lacks keys")
if not CONTROL:
    c.must("queries", "CREATE QUERY trial AS " + text("wide"))
    time.sleep(4)
status, reply = c.api("queries", "CREATE OR REPLACE QUERY known AS " + text("wide"))
say("the replacement gets", status)
need(status in (200, 409), f"the replacement failed: {reply}")
event = keys()
conclude(event["rows"] != [{"n": 100}] and f"the replacement got {status}, and the query that had 100 keys now gives {event}")
