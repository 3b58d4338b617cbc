#!/usr/bin/env python3
"""A --typed sink has run for longer than the retention, and its query's own table is truncated. Within a minute it must deliver new windows again.
With --control the table is truncated before any of its windows has expired."""
from rig import *

pg = Postgres()
c = Cluster({"ams": 3}, TOTALS, retention="1h" if CONTROL else "60s").form()
Probe(c, c.nodes, "probe", lambda: [{"v": 1}], "s")
sink = tool("sink.log", "sink", "q", "--typed", "--nodes", c.urls(), "--database", pg.url)
need(eventually(lambda: len(pg.sql("SELECT 1 FROM q")) >= 10), "nothing was delivered")
early = pg.windows("q")[-1]
has_expired = lambda node: c.request(node, f"/v1/queries/q/windows?from={early}").status == 410
need(CONTROL or eventually(lambda: all(map(has_expired, c.nodes)), 300, 2), "no window expired")
pg.sql("TRUNCATE q")
emptied = this_window()
goes_on = eventually(lambda: max(pg.windows("q")) > emptied + 5, 60, 1)
print(*text_of("sink.log").splitlines(True)[-3:])
verdict(int(not goes_on), f"the newest window is {this_window() - max(pg.windows('q'))} s old; the sink's exit status is {sink.poll()}")
