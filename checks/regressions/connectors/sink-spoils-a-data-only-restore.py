#!/usr/bin/env python3
"""While a sink runs, its table is emptied, and 6 s later filled from a backup with pg_restore --data-only. The table must then have every window, those of
the sink's earlier run too. With --control the table is dropped, and the restore makes it again."""
from rig import *

pg = Postgres()
c = Cluster({"ams": 3}, TOTALS).form()
start = lambda: tool("sink.log", "sink", "q", "--nodes", c.urls(), "--database", pg.url)
client = lambda name, *words: subprocess.run([f"{pg.bin}/{name}", "-h", "127.0.0.1", "-p", str(pg.port), "-U", "braid", "-d", "postgres", *words],
                                             capture_output=True, text=True)
sink = start()
need(eventually(lambda: len(pg.windows("q")) >= 10), "nothing was delivered")
kill(sink, signal.SIGTERM)
sink = start()
need(eventually(lambda: len(pg.windows("q")) >= 16), "the second run delivered nothing")
oldest = pg.windows("q")[0]
need(client("pg_dump", "-Fc", "-f", "backup").returncode == 0, "no backup")
pg.sql(("DROP TABLE" if CONTROL else "TRUNCATE") + " braid_windows")
time.sleep(6)
restore = client("pg_restore", *["--data-only"] * (not CONTROL), "backup")
restored = this_window()
eventually(lambda: max(pg.windows("q"), default=0) > restored, 30)
windows = pg.windows("q")
print(restore.stderr + text_of("sink.log"))
missing = sorted(set(range(oldest, restored)) - set(windows))
verdict(int(bool(missing)), f"pg_restore exited {restore.returncode}, and the table lacks {len(missing)} windows")
