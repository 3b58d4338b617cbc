#!/usr/bin/python3
"""Samples with the values NaN and +Inf, and a histogram's bucket le="+Inf", each come in a request. One that gets 204 must be saved. --control has finite ones."""
from rig.pushing import *

COLUMNS = 'ts TIMESTAMP NOT NULL, metric VARCHAR, "value" DOUBLE, le DOUBLE'
c = Cluster({"ams": 3}, f"CREATE STREAM s ({COLUMNS}); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;").form()
agent, first = Listening(c, "--stream", "s", "--columns", COLUMNS.replace('"', "")), this_window() - 10
need(eventually(lambda: agent.post(b"\0") == 204), "the agent does not listen")
samples = {"nan": ("NaN", "1"), "infinite": ("+Inf", "1"), "last_bucket": ("5", "+Inf")}
statuses = {name: agent.post(snappy(series({"__name__": name, "le": "1" if CONTROL else le}, now(), 1 if CONTROL else float(value)))) for name, (value, le) in samples.items()}
need(set(statuses.values()) <= {204, 400}, f"the answers were {statuses}")
time.sleep(2)
saved = {row["metric"] for row in exported(c, first, "s")}
conclude((lost := [name for name, status in statuses.items() if status == 204 and name not in saved]) and f"these got 204 and are not saved: {lost}")
