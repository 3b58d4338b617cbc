#!/usr/bin/env python3
"""A query joins a table with a primary key, and another reads its results through a LATEST. A restore into a new cluster must bring back both.
--control leaves the join out."""
from rig import *

c = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, v BIGINT); CREATE TABLE w (k BIGINT, f BIGINT, PRIMARY KEY (k));").form()
c.must("queries", "INSERT INTO w VALUES (1, 2);")
c.must("queries", f"""CREATE QUERY sums AS SELECT s.k, SUM(v) AS total FROM s {"" if CONTROL else "JOIN w ON w.k = s.k"} GROUP BY s.k;
CREATE QUERY known AS SELECT COUNT(*) AS n FROM LATEST(TABLE sums, DESCRIPTOR(window_time), DESCRIPTOR(k));""")
open("backup.json", "w").write(c.braid("catalog", "backup").stdout)
c.stop(), c.wipe(*c.nodes), c.form()
done = c.command("catalog", "restore", "backup.json")
names = [query["name"] for query in c.must("queries")["queries"]]
need("sums" in names, "nothing was restored")
if "known" not in names:
    time.sleep(3), c.command("catalog", "restore", "backup.json")
    bug("the restore left the reader out: " + (done.stdout + done.stderr).strip())
fine("both queries are back")
