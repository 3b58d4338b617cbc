#!/usr/bin/env python3
"""Times queries.py through `braid run` on 20 s of fresh, skewed rows, and checks every window. The argument is the pings in a second;
there are a tenth as many route changes. Run it from a checkout's root, with the package duckdb."""
import json, os, subprocess, sys, tempfile, time
import duckdb
from queries import *

rate, home, work = int(sys.argv[1]), os.getcwd(), tempfile.TemporaryDirectory()
os.chdir(work.name)
duck = duckdb.connect(config={"threads": len(os.sched_getaffinity(0))})
duck.sql(f"""
    CREATE MACRO net(k) AS (10 + k // 65536) || '.' || k // 256 % 256 || '.' || k % 256;
    CREATE MACRO skewed(n) AS TABLE SELECT 1800000000000 + i * 1000 // n AS ts, floor(pow(200000, random()))::BIGINT AS k FROM range(20 * n) t(i);
    CREATE TABLE m AS SELECT ts, 'p' || (k + (random() * 3)::INT) % 100 AS source, net(k) || '.1' AS target,
        CASE WHEN random() > 0.25 THEN (1000 * pow(300, random()))::BIGINT END AS rtt_us, net(k) || '.0/24' AS prefix FROM skewed({rate});
    CREATE TABLE r AS SELECT ts, net(k) || '.0/24' AS prefix, 'announce' AS kind, k % 70000 AS origin_as,
        concat_ws(' ', (random() * 500)::INT, 6939, [174, 3356, 1299, 2914][1 + (random() * 3)::INT], k % 999, k % 70000) AS as_path FROM skewed({rate // 10});
    CREATE TABLE late (ts DOUBLE, prefix VARCHAR, origin_as BIGINT);
    COPY (SELECT * EXCLUDE prefix FROM m) TO 'm.jsonl' (FORMAT json); COPY r TO 'r.jsonl' (FORMAT json)""")
open("q.sql", "w").write(SCRIPT)
for name in sys.argv[2:] or QUERIES:
    began = time.time()
    lines = subprocess.check_output([home + "/bin/braid", "run", home + "/examples/lanternet.sql", "q.sql", "--query", name,
                                     "--input", "measurements=m.jsonl", "--input", "route_changes=r.jsonl"]).splitlines()
    seconds = time.time() - began
    print(f"{name}: {seconds:.1f} s, {len(wrong(map(json.loads, lines), expected(duck, name)))} of {len(lines)} windows wrong", flush=True)
