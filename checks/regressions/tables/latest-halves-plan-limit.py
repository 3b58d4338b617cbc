#!/usr/bin/env python3
"""Three queries read a fixed table and a LATEST table. Their plans have about 5 MiB, under the limit of 8, so they must be accepted.
--control reads LAGGED in place of LATEST."""
import os, subprocess, sys, tempfile

OTHER = "LAGGED(TABLE m, DESCRIPTOR(ts), INTERVAL '1' SECOND)" if "--control" in sys.argv else "LATEST(TABLE m, DESCRIPTOR(ts), DESCRIPTOR(probe))"
SQL = ("CREATE STREAM m (ts TIMESTAMP NOT NULL, probe BIGINT NOT NULL, v BIGINT);"
       "CREATE TABLE probes (id BIGINT, owner VARCHAR, city VARCHAR, asn BIGINT, lat DOUBLE, lon DOUBLE, kind VARCHAR) AS VALUES "
       + ",".join(f"({i},'o{i % 120}','c{i % 60}',{64000 + i % 900},{i % 90}.5,{i % 180}.5,'home')" for i in range(4000)) + ";\n"
       + "".join(f"CREATE QUERY q{i} AS SELECT city, COUNT(*) AS n FROM {OTHER} JOIN probes ON probe = id WHERE v > {i} GROUP BY city;\n"
                 for i in range(3)))
with tempfile.TemporaryDirectory() as work:
    open(work + "/q.sql", "w").write(SQL)
    open(work + "/m.jsonl", "w").write('{"ts": 1700000000000, "probe": 1, "v": 5}\n')
    done = subprocess.run([os.path.abspath("bin/braid"), "run", "q.sql", "--input", "m=m.jsonl"], cwd=work, capture_output=True, text=True)
code = 0 if done.returncode == 0 else 1 if "over 8 MiB" in done.stderr else 2
print(["OK", "BUG:", "UNCLEAR:"][code], done.stderr.strip())
sys.exit(code)
