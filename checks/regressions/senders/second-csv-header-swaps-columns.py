#!/usr/bin/env python3
"""Two CSV files are joined on one pipe, as by `cat *.csv`. The second has its columns in another order, which the manual allows.
No row may be saved with its values swapped. --control gives both the same order."""
from rig import *

COLUMNS = "ts TIMESTAMP NOT NULL, sent BIGINT, lost BIGINT"
c = Cluster({"ams": 3}, f"CREATE STREAM s ({COLUMNS}); CREATE QUERY q AS SELECT SUM(sent) AS sent, SUM(lost) AS lost FROM s;").form()
first = this_window()
one = "ts,sent,lost\n" + f"{first},100,1\n" * 5
other = one if CONTROL else "ts,lost,sent\n" + f"{first},1,100\n" * 5
done = c.command("agent", "--format", "csv", "--stream", "s", "--columns", COLUMNS, "--to", c.urls(), "--source", "a", "--spool", "spool", text=one + other)
rows = [row for event in c.windows("ams-1", "q", first, this_window()).values() for row in event["rows"]]
sent, lost = (sum(row[name] or 0 for row in rows) for name in ("sent", "lost"))
need(sent, "nothing was saved")
conclude(sent != 100 * lost and f"the files have 1000 sent and 10 lost, and the results {sent} sent and {lost} lost; the agent exits {done.returncode}")
