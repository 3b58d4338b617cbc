#!/usr/bin/env python3
"""A bit of one member's Parquet file changes while its node runs. The answer must stay right, since others have the rows. --control: no damage."""
import glob
from rig import *

own_network()
ask = lambda: c.call("ams-1", "/v1/select", "SELECT bit_xor(v) AS x FROM s", 90)


def scenario(c):
    values = [random.getrandbits(62) for _ in range(50_000)]
    need(c.call("ams-1", "/v1/streams/s/batches", {"source": "p", "rows": [{"v": v} for v in values]})[0] == 200, "not saved")
    time.sleep(2)
    right = ask()
    for k in range(2):  # A change of columns ends the open file.
        c.call("ams-1", "/v1/sql", f"ALTER STREAM s ADD COLUMN x{k} BIGINT"); ask()
    path = max(need(eventually(lambda: ask() and [p for p in glob.glob("ams-1/data/history/rows/s/*/*/*.parquet") if os.path.getsize(p) > 100_000], 100), "no file"), key=os.path.getsize)
    need(right[0] == 200 and ask() == right, str(right))
    with open(path, "r+b", 0) as file:
        at = os.path.getsize(path) // 2
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ (0 if CONTROL else 16)]), at)
    answers = [(time.sleep(3), ask())[1] for _ in range(10)]
    wrong = [a for a in answers if a != right and a[0] != 503]
    verdict(int(bool(wrong) or answers[-1] != right), f"{len(wrong)} of 10 answers differ from {right[1]['rows']}: {wrong[-1:]}")


c = Cluster({"ams": {"nodes": 3, "streams": ["s"]}}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT) WITH (retention = '1 d');")
c.run(scenario)
