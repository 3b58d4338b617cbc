#!/usr/bin/env python3
"""An agent's first run has a slip in --site, and is refused. Its next run leaves --site out, and must send its file.
With --control the first run names the right site."""
from rig import *

c = Cluster({"ams": 3}, TOTALS).form()
agent = lambda *more: c.command("agent", "--format", "jsonl", "--stream", "s", "--columns", "ts TIMESTAMP NOT NULL, v BIGINT, t VARCHAR",
                                "--source", "p", "--spool", "spool", "--to", c.urls(), *more, text='{"v": 1}\n')
agent("--site", "ams" if CONTROL else "amz")
runs = [agent() for _ in range(2)]
conclude(runs[-1].returncode and " ".join(runs[-1].stderr.split()))
