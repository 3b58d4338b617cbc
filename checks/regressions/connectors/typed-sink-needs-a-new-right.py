#!/usr/bin/env python3
"""A --typed sink's role may read and insert into braid_windows, but only insert into the query's own table. That was enough at 0.5.
With --control it may read both."""
from rig import *

pg = Postgres()
c = Cluster({"ams": 3}, TOTALS).form()
Probe(c, c.nodes, "probe", lambda: [{"v": 1}], "s")
start = lambda user: tool(user + ".log", "sink", "q", "--typed", "--nodes", c.urls(), "--database", pg.url.replace("user=braid", "user=" + user))
sink = start("braid")
need(eventually(lambda: pg.sql("SELECT 1 FROM q")), "nothing was delivered")
kill(sink, signal.SIGTERM)
pg.sql(f"CREATE ROLE writer LOGIN; GRANT SELECT, INSERT ON braid_windows TO writer; GRANT {'SELECT, ' * CONTROL}INSERT ON q TO writer")
sink, began = start("writer"), this_window()
eventually(lambda: max(pg.windows("q")) > began + 3 or sink.poll() is not None, 40, 1)
print(text_of("writer.log")[-600:])
verdict(int(max(pg.windows("q")) <= began + 3), f"the sink's exit status is {sink.poll()}")
