#!/usr/bin/env python3
"""An ingesting site is down for longer than the cluster's retention, and comes back on its own disks. A query that keeps 30 days must still have
the windows that consoles got just before. --control: the site is down for half of the retention time."""
from rig.asking import *

SQL = "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT);\nCREATE QUERY q WITH (retention = '30 d') AS SELECT v FROM s;"
c = Cluster({"ams": dict(nodes=3, consoles=False), "hq": dict(nodes=1, streams=[])}, SQL, retention="1m").form()
ams = c.names("ams")
console = Console(c, "hq-1", "q", this_window())
probe = Probe(c, ams, "p", lambda: [{"v": 1}], "s")
need(console.flows(), "no windows")
time.sleep(10 + (5 - time.time()) % 10)
probe.stop()
need(console.flows(), "no windows")
shown = sum(len(event["rows"]) for event in console.windows)
c.kill(*ams)
QUESTION = f"SELECT count(*) AS n FROM q WHERE window_time <= to_timestamp({console.last()})"
need(answer(c, "hq-1", QUESTION) == [{"n": shown}], "wrong at first")
time.sleep(20 if CONTROL else 70)
c.form(*ams)
need(Console(c, "hq-1", "q").flows(), "the windows never went on")
found = ask(c, "hq-1", QUESTION, 25)
verdict(int(found != (200, [{"n": shown}])), f"{shown} rows were counted during the outage; after it the question gets {found}, and hq-1 warns of {c.warnings('hq-1')}")
