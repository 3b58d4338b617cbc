#!/usr/bin/env python3
"""A trio keeps raw pings of several targets. One member's disk is swapped, and it must fetch the rows that have left the log.
If it hasn't after 40 s, a second disk fails, and the rows are asked for. --control: all pings have one target."""
from rig.asking import *

c = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, target INET NOT NULL) WITH (retention = '1 d');", retention="1m")
c.homes = dict.fromkeys(c.nodes, os.environ["RELEASE"]) if "RELEASE" in os.environ else {}
c.form()
probe = Probe(c, c.nodes, "p", lambda: [{"target": f"192.0.2.{1 if CONTROL else k}"} for k in range(1, 5)], "s")
first = this_window() + 3
c.await_expiry("ams", "s", first + 25)
question = f"SELECT count(*) AS n FROM s WHERE ts >= to_timestamp({first}) AND ts < to_timestamp({first + 10})"
before = answer(c, "ams-3", question)

for node in ("ams-1", "ams-2"):
    swap_disk(c, node)
    time.sleep(5)
    is_whole = eventually(lambda: "history-incomplete" not in c.warnings(node), 40, 1)
    say(node, "is whole:" if is_whole else "is not whole:", files(c, node), c.logged("Exception")[-1:])
status, after = c.api("select", question, seconds=15, at="ams-3")
failures = c.logged("OutOfBounds")
conclude((failures or after.get("rows") != before) and f"{failures[:1]}; the rows were {before}, and after two swaps the question gets {status} {after}")
