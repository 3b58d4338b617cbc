#!/usr/bin/env python3
"""Twenty streams each get one batch of 15 MB, in long texts. A small query reads each. No node may die, and every row must count.
The control sends short texts."""
from rig import *

own_network()
STREAMS, ROWS, LENGTH = 20, 1000, 10 if CONTROL else 15_000
SQL = "".join(f"""CREATE STREAM s{i} (ts TIMESTAMP NOT NULL, t VARCHAR);
CREATE QUERY q{i} AS SELECT COUNT(*) AS n FROM s{i} WHERE CHAR_LENGTH(t) > 1;
""" for i in range(STREAMS))
c = Cluster({"ams": 3}, SQL, heap="256m", jit=True).form()
body = json.dumps({"source": "logs", "rows": [{"t": os.urandom(LENGTH // 2).hex()} for _ in range(ROWS)]})
for i in range(STREAMS):
    first = this_window()
    status, reply = c.send(["ams-1"], body, stream=f"s{i}", headers={"Idempotency-Key": "once"})
    if status != 200:
        bug(f"batch {i} got {status} {reply}; dead: {c.exited()}")
    count = sum(event["rows"][0]["n"] for event in c.windows_in_time("ams-2", f"q{i}", first, this_window()).values())
    if count != ROWS or c.exited():
        bug(f"{count} rows of batch {i} count; dead: {c.exited()}")
fine("every batch was saved and counted")
