#!/usr/bin/env python3
"""A --typed sink has run for longer than the retention. Its query's own table is truncated by mistake, and the sink waits. Then the whole database is
restored from a dump. The sink must deliver the windows since the dump, which Braid still keeps.
With --slow, only that table is restored, by a COPY that begins at once and lasts 40 s. With --control nothing is truncated."""
from rig import *

SLOW = "--slow" in sys.argv
pg = Postgres()
c = Cluster({"ams": 3}, TOTALS, retention="80s").form()
Probe(c, c.nodes, "probe", lambda: [{"v": 1}], "s")
sink = tool("sink.log", "sink", "q", "--typed", "--nodes", c.urls(), "--database", pg.url)
client = lambda name, *words: [f"{pg.bin}/{name}", "-h", "127.0.0.1", "-p", str(pg.port), "-U", "braid", "-d", "postgres", *words]
statuses = lambda window: {c.request(node, f"/v1/queries/q/windows?from={window}").status for node in c.nodes}


def await_windows(count):
    goal = this_window() + count
    need(eventually(lambda: goal in pg.windows("q"), 70), "the sink doesn't deliver: " + text_of("sink.log")[-300:])


await_windows(10)
early = pg.windows("q")[-1]
need(eventually(lambda: statuses(early) == {410}, 300, 2), "no window expired")
subprocess.run(client("pg_dump", "-Fc", "-f", "dump"), check=True)
rows = pg.sql("COPY q TO STDOUT")
await_windows(10)
if not CONTROL:
    pg.sql("TRUNCATE q")
if SLOW:
    copy = launch(client("psql", "-c", "COPY q FROM STDIN"), "copy.log", stdin=subprocess.PIPE, text=True)
    time.sleep(40)
    copy.communicate("\n".join(rows) + "\n")
    need(copy.returncode == 0, text_of("copy.log"))
else:
    time.sleep(35)
    subprocess.run(client("pg_restore", "--clean", "dump"), check=True)
await_windows(8)
print(*text_of("sink.log").splitlines(True)[-6:])
gaps = {"braid_windows": faults_of(pg.windows("q")),
        "q": faults_of([int(w) for w in pg.sql("SELECT extract(epoch FROM window_time)::bigint FROM q ORDER BY 1")])}
need(all(statuses(before + 1) == {200} for each in gaps.values() for before, _ in each), "the missing windows have expired")
verdict(int(any(gaps.values())), f"the gaps that Braid could fill are {gaps}; the sink's exit status is {sink.poll()}")
