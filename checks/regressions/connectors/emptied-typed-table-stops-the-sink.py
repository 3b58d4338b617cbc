#!/usr/bin/env python3
"""A --typed sink has run for longer than the retention, and its query's own table is truncated. It must write nothing and name the way on,
and deliver every window from --from once it is started again with that.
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
time.sleep(40)
waited = not pg.sql("SELECT 1 FROM q") and "--from" in text_of("sink.log")
kill(sink, signal.SIGTERM)
sink = tool("sink.log", "sink", "q", "--typed", "--nodes", c.urls(), "--database", pg.url, "--from", str(emptied - 3))
typed = lambda: [int(w) for w in pg.sql("SELECT extract(epoch FROM window_time)::bigint FROM q ORDER BY 1")]
refilled = eventually(lambda: max(typed(), default=0) > emptied + 40, 40, 1) and typed()[0] == emptied - 3 and not faults_of(typed())
print(*text_of("sink.log").splitlines(True)[-3:])
verdict(int(not (waited and refilled)), f"it waited: {waited}; it refilled the table: {refilled}; its exit status is {sink.poll()}")
