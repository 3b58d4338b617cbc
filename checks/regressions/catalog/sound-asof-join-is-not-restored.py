#!/usr/bin/env python3
"""A cluster of 0.5 has an ASOF JOIN with a sliding window's results. It is upgraded, and its backup is restored into a new cluster.
RELEASE_0_5 names a built checkout of 0.5. --control has a LEFT JOIN that gives the same rows."""
from rig import *

BASE = "CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT, v BIGINT); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;"
JOIN = """CREATE QUERY against_usual AS SELECT a.k, a.v, b.usual FROM s a ASOF LEFT JOIN (
  SELECT window_end, k, AVG(v) AS usual FROM HOP(TABLE s, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '5' SECOND) GROUP BY window_end, k) b
ON a.k = b.k AND a.ts <= b.window_end;"""

c = Cluster({"a": 3}, BASE)
c.home = need(os.environ.get("RELEASE_0_5"), "RELEASE_0_5 must name a built checkout of 0.5")
c.form()
c.must("queries", JOIN.replace("ASOF ", "").replace(" AND a.ts <= b.window_end", "") if CONTROL else JOIN)
c.stop()
c.home = HOME
c.form()
open("backup.json", "w").write(need(eventually(lambda: c.braid("catalog", "backup").stdout), "no backup was made"))
c.stop()
for node in c.nodes:
    shutil.rmtree(c.data(node))
c.form()
done = c.command("catalog", "restore", "backup.json")
names = [query["name"] for query in c.must("queries")["queries"]]
verdict(int("against_usual" not in names), f"the restore exits {done.returncode}, and the queries are {names}")
