#!/usr/bin/env python3
"""One row has a time in the year 294,267, which PostgreSQL can hold. A typed sink must go on. With --control the year is 287,168."""
from rig import *

pg = Postgres()
c = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, due TIMESTAMP); CREATE QUERY q AS SELECT due FROM s;").form()
sink = tool("sink.log", "sink", "q", "--nodes", c.urls(), "--database", pg.url, "--typed")
need(eventually(lambda: pg.windows("q")), "nothing was delivered")
receipt = c.must("streams/s/batches", {"source": "a", "rows": [{"due": (9000 if CONTROL else 9224) * 10**12}]})
need(not receipt.get("rejected"), receipt)
sent = this_window()
need(eventually(lambda: sink.poll() is not None or pg.windows("q")[-1] > sent + 5), "the sink stood still")
verdict(int(sink.poll() is not None), f"the table has {pg.sql('SELECT due FROM q')}, and the sink said: {text_of('sink.log')[-200:].strip()}")
