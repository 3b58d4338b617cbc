#!/usr/bin/env python3
"""Soon after an upgrade from 0.5, the disks of a trio's first two members are swapped in turn, by the manual. A query that then starts in raw history
must give every window. RELEASE_0_5 names a built checkout of 0.5. --control: the two nodes restart on their own disks."""
from rig.asking import *

c = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT) WITH (retention = '1 d');", retention="1m")
c.home = need(os.environ.get("RELEASE_0_5"), "RELEASE_0_5 must name a built checkout of 0.5")
c.form()
probe = Probe(c, c.nodes, "p", lambda: [{"v": 1}], "s")
first = this_window() + 3
c.await_expiry("ams", "s", first + 15)
c.stop()
c.home = HOME
c.form()
for node in ("ams-1", "ams-2"):
    need(may_stop(c, node, 90), node + " may not stop")
    if CONTROL:
        c.kill(node)
        c.form(node)
    else:
        swap_disk(c, node)
    need(may_stop(c, "ams-3", 90) and eventually(lambda: "history-incomplete" not in c.warnings(node), 60), node + " never caught up")
    say(node, files(c, node))
last = this_window() - 3
expected = {window: len(rows) for window, rows in counted([probe]).items() if first <= window <= last}
raw = answer(c, "ams-3", f"SELECT count(*) AS n FROM s WHERE NOT late AND ts >= to_timestamp({first}) AND ts < to_timestamp({last + 1})")
need(raw == [{"n": sum(expected.values())}], f"raw history is not whole: {raw}")

need(c.command("query", "create", "-", "--from", str(first), text="CREATE QUERY again AS SELECT COUNT(*) AS n FROM s;").returncode == 0, "not created")
console = c.watch("ams-3", "again", first)
console.reaches(last, 45)
given = {event["window"]: sum(row["n"] for row in event["rows"]) for event in console.windows}
lacking = sorted(window - first for window in expected if given.get(window) != expected[window])
complaints = c.logged("can't be read from history")
say(complaints[:2], c.problems())
need(not lacking or console.end or complaints, "the replay is only slow")
conclude(lacking and f"SQL finds all {raw[0]['n']} rows, but the replay lacks {len(lacking)} of {len(expected)} windows, from {first + lacking[0]}; its console got {console.end}")
