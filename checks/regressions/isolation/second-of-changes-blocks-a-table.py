#!/usr/bin/env python3
"""On heaps of 256 MiB, three clients each insert 12 MB into one table at the same moment. The table must then be read in pages, with every row.
In the control they take turns."""
from rig import *

own_network()
ROWS, WRITERS = 12_000, int(os.environ.get("WRITERS", 3))
c = Cluster({"ams": 3}, TOTALS + "CREATE TABLE notes (k BIGINT, t VARCHAR, PRIMARY KEY (k));", heap="256m", jit=True, patience=120).form()
texts = [os.urandom(500).hex() for _ in range(WRITERS * ROWS)]
bodies = [json.dumps([{"k": k, "t": texts[k]} for k in range(n * ROWS, (n + 1) * ROWS)]) for n in range(WRITERS)]


def insert(n, windows):
    time.sleep(3 * n * CONTROL)
    status, reply = c.api("tables/notes/rows", bodies[n], at=c.nodes[n % 3])
    windows.append(status == 200 and reply["from_window"])


for attempt in range(8):
    windows = []
    time.sleep(1 - time.time() % 1)
    for thread in [spawn(insert, n, windows) for n in range(WRITERS)]:
        thread.join()
    say("the changes count from", windows)
    need(all(windows), "a change was refused")
    if CONTROL or len(set(windows)) == 1:
        break
    time.sleep(3)
else:
    need(False, "the changes never fell in one second")
time.sleep(3)
page, rows = "first", {}
while page:
    status, reply = c.api("tables/notes/rows?page=" + page, at="ams-2")
    if c.exited() or status != 200:
        bug(f"a page got {status} {reply}; dead: {c.exited()}; {c.logged('waits for room')[:1]}")
    page = reply.get("next_page")
    rows.update((row["k"], row["t"]) for row in reply["rows"])
conclude(rows != dict(enumerate(texts)) and f"the pages had {len(rows)} rows, or wrong ones")
