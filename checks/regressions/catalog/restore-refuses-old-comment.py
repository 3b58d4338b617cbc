#!/usr/bin/env python3
"""A query made by 0.3 has a `//` comment. It runs on after the upgrade, so a backup must bring it back after a total loss.
--control writes the comment with `--`. Needs a built 0.3 in $RELEASE_0_3 (default ../release-0.3)."""
import os, sys
from rig import *

c = Cluster({"ams": dict(nodes=3, streams=["m"])}, "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT);", heap="256m", patience=5)
new, c.home = c.home, os.path.join(HOME, os.environ.get("RELEASE_0_3", "../release-0.3"))


def test():
    c.must("sql", f"CREATE QUERY q AS SELECT COUNT(*) AS n {'--' if CONTROL else '//'} how many\nFROM m")
    c.home = new
    c.kill(*c.ports)
    c.form()
    need([query["state"] for query in c.must("queries")["queries"]] == ["running"], "q does not run after the upgrade")
    backup = c.must("catalog")
    c.kill(*c.ports)
    for node in c.ports:
        c.wipe(node)
    c.form()
    answer = c.must("catalog/restore", backup)
    if not c.must("queries")["queries"]:
        return f"this release can't restore its own backup: {answer}"


c.form()
conclude(test())
