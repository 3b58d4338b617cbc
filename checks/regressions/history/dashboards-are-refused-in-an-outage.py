#!/usr/bin/env python3
"""Panels that run up to the present, and compare no time with anything but now() and each other, are asked while their query is stale.
Each must get the windows that exist, and `ends_at`. --control: the query is live."""
from rig import *

c = Cluster({"ams": 3}, "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT);\n"
            "CREATE QUERY sums WITH (retention = '1 d') AS SELECT COUNT(*) AS sent FROM m;\n"
            "CREATE QUERY tops WITH (retention = '1 d') AS SELECT MAX(v) AS top FROM m;\n").form()
probe = Probe(c, c.nodes, "probe", lambda: [{"v": 1}] * 5)
console = Console(c, "ams-1", "sums")
need(console.flows(), "no windows")
c.must("select", "SELECT count(*) FROM sums")
time.sleep(4)
probe.held = not CONTROL
time.sleep(8)
need(CONTROL or console.last() < this_window() - 5, "the query is not stale")

RECENT = "window_time > now() - interval '5 min'"
PANELS = {
    "Grafana's $__timeGroup over a join": f"SELECT floor(extract(epoch FROM window_time)/60)*60 AS time, sum(sent), max(top) FROM sums JOIN tops USING (window_time) WHERE {RECENT} GROUP BY 1",
    "a rate": f"SELECT sum(sent) / nullif(extract(epoch FROM max(window_time) - min(window_time)), 0) FROM sums WHERE {RECENT}",
    "a test of the newest value": f"SELECT arg_max(sent, window_time) > 3 FROM sums WHERE {RECENT}",
    "the newest time's age": "SELECT now() - max(window_time) > interval '10 s' AS is_stale FROM sums",
    "the newest minute": "SELECT floor(extract(epoch FROM max(window_time))/60)*60 FROM sums"}
need(c.call("ams-1", "/v1/select", f"SELECT sum(sent) FROM sums JOIN tops USING (window_time) WHERE {RECENT}", 60)[0] == 200, "a plain panel was refused")
answers = {name: c.call("ams-1", "/v1/select", sql, 60) for name, sql in PANELS.items()}
for name, (status, answer) in answers.items():
    say(name, status, str(answer)[:300])
need(all(status in (200, 503) for status, _ in answers.values()), "a panel is malformed")
conclude("; ".join(f"{name} got 503" for name, (status, _) in answers.items() if status == 503))
