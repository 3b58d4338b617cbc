#!/usr/bin/env python3
"""A table with a primary key grows past the nodes' heaps. Reading it, whole, in pages or for a DELETE, may be refused, but may end no node.
A table of a sixth of the heap must still be read in pages. The control stops at that size."""
from rig import *

own_network()
c = Cluster({"ams": 3}, TOTALS + "CREATE TABLE notes (k BIGINT, t VARCHAR, PRIMARY KEY (k));", heap="256m", jit=True, patience=120).form()


def grow(first, end):
    for n in range(first, end, 5000):
        c.must("tables/notes/rows", json.dumps([{"k": k, "t": os.urandom(500).hex()} for k in range(n, n + 5000)]))
    time.sleep(75)  # Until it is compacted.


grow(0, 45_000)
page, rows = "first", 0
while page:
    status, reply = c.api("tables/notes/rows?page=" + page, at="ams-2")
    if status != 200:
        bug(f"a page got {status} {reply}")
    page, rows = reply.get("next_page"), rows + len(reply["rows"])
if CONTROL or rows != 45_000:
    conclude(rows != 45_000 and f"the pages had {rows} rows")
grow(45_000, 300_000)
for path, body in ("tables/notes/rows", None), ("tables/notes/rows?page=first", None), ("sql", "DELETE FROM notes WHERE t = 'none'"):
    def is_settled():
        status, reply = c.call("ams-2", "/v1/" + path, body)
        say(path, status, str(reply)[:200])
        return c.exited() or status == 200 or "heap has room" in str(reply)
    need(eventually(is_settled, 120, 1), "the trio never gave the table")
    if c.exited():
        bug(f"{c.exited()} died: {c.logged('OutOfMemory')[:1]}")
fine("no node died")
