#!/usr/bin/env python3
"""Four clients each take a version, read a counter, and write it back one higher with that version. Nothing fails. --control has one client."""
from rig import *

c = Cluster({"a": 3}, "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT); CREATE TABLE counter (k BIGINT PRIMARY KEY, n BIGINT);").form()
c.must("sql", "INSERT INTO counter VALUES (1, 0);")
saved, end = collections.defaultdict(list), time.time() + 40


def client():
    while time.time() < end:
        node = random.choice(c.nodes)
        version = c.api("table-version", at=node)[1]["version"]
        has_version = now()
        n = c.api("tables/counter/rows", at=node)[1]["rows"][0]["n"]
        sent = now()
        if c.call(node, "/v1/sql?version=" + version, f"INSERT INTO counter VALUES (1, {n + 1});")[0] == 200:
            saved[n + 1].append({"has_version": has_version, "sent": sent, "answered": now()})
        time.sleep(random.uniform(0, .05))


for thread in [spawn(client) for _ in range(1 if CONTROL else 4)]: thread.join()
need(len(saved) > 20, "too few changes were saved")
twice = [sorted(both, key=lambda change: change["has_version"]) for both in saved.values() if len(both) > 1]
later = sum(max(change["has_version"] for change in both) < min(change["sent"] for change in both) for both in twice)
conclude(twice and f"{len(twice)} of {len(saved)} values were saved by two clients; in {later} cases both had their versions before either was sent. One: {twice[0]}")
