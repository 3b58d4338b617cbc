#!/usr/bin/env python3
"""A body of 50,000 empty gzip files, 1 MB in all, goes to each node. It must get an answer, and no node may end. --control: 50 files."""
import gzip
from rig import *

c = Cluster({"ams": 3}, TOTALS).form()
body = gzip.compress(b"") * (50 if CONTROL else 50_000)
statuses = [c.post(node, body, headers={"Content-Encoding": "gzip"})[0] for node in c.nodes]
time.sleep(2)
conclude((c.exited() or 0 in statuses) and f"the statuses are {statuses}, and these ended: {c.exited()}; {c.logged('StackOverflow')[:1]}")
