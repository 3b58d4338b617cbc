#!/usr/bin/env python3
"""The clocks of a site's nodes step ahead by STEP seconds (1), while its probes keep the true time. --control steps them by 4 s."""
from rig import *
from rig import layout

c = Cluster({"a": 3}, "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT);\nCREATE QUERY q AS SELECT COUNT(*) AS n FROM m;")
for node in c.nodes: c.clock(node, 0)
c.form()
probes = [launch([sys.executable, HOME + "/examples/probe.py", f"p{i}", "m", *map(c.url, c.nodes)], f"p{i}.log", stdin=subprocess.PIPE, bufsize=0) for i in range(4)]
time.sleep(3)
in_background(lambda: [probe.stdin.write(b'{"v": 1}\n') for probe in probes], .1)
late = lambda: sum(text_of(probe.log).count("count in no result") for probe in probes)
time.sleep(10)
need(not late(), "rows were late before the step")
for node in c.nodes: c.clock(node, 4 if CONTROL else int(os.environ.get("STEP", 1)))
time.sleep(70)
conclude(late() and f"{late()} batches had late rows")
