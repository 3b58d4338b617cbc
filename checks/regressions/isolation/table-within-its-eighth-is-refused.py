#!/usr/bin/env python3
"""A table grows on nodes of 256 MiB that have little else to do. Reading it whole must work until that takes an eighth of the heap,
and may end no node. The control stops at a small table."""
import re
from rig import *

own_network()
c = Cluster({"ams": 3}, TOTALS + "CREATE TABLE notes (k BIGINT, t VARCHAR, PRIMARY KEY (k));", heap="256m", jit=True, patience=120).form()
Probe(c, c.nodes, "sound", lambda: [{"v": 1}], stream="s")
for step, size in enumerate(range(3000, 6001 if CONTROL else 45_001, 3000)):
    c.must("tables/notes/rows", json.dumps([{"k": k, "t": os.urandom(500).hex()} for k in range(size - 3000, size)]))
    time.sleep(2)
    node = c.nodes[step % 3]
    status, reply = c.api("tables/notes/rows", at=node)
    say(size, "rows:", status, len(reply["rows"]) if status == 200 else reply)
    if c.exited():
        bug(f"{c.exited()} died: {c.logged('OutOfMemory')[:1]}")
    if status != 200:
        room = int(need(re.search(r"takes over (\d+) MiB", str(reply)), f"the read got {status} {reply}")[1])
        conclude(room < 32 and f"{size} rows were refused, with room for only {room} MiB")
    need(len(reply["rows"]) == size, "rows are missing")
fine("no read was refused")
