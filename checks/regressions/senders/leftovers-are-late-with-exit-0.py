#!/usr/bin/env python3
"""An agent is cut off, and killed with rows in its spool, while the site's other probes go on. Its next run has only the second address, and sends
those rows, which are late. It must say so, and exit with 1. With --control it has only the first."""
from rig import *

COLUMNS = "ts TIMESTAMP NOT NULL, v BIGINT"
c = Cluster({"ams": 3}, f"CREATE STREAM s ({COLUMNS}); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;").form()
first, link = this_window(), Link(c.ports.values())
for number in range(3):
    Probe(c, c.nodes, f"other-{number}", list, "s")
agent = lambda urls, *more: ["agent", "--format", "jsonl", "--stream", "s", "--columns", COLUMNS, "--source", "p", "--spool", "spool", "--to", ",".join(urls), *more]
link.cut()
process = tool("first.log", *agent(link.urls, "--site", "ams"), stdin=subprocess.PIPE)
os.write(process.stdin.fileno(), b'{"v": 1}\n' * 5)
time.sleep(14)
kill(process)
link.heal()
done = braid(*agent(link.urls[:1] if CONTROL else link.urls[1:2]), text="")
print(done.stderr)
late = sum(len(batch["rows"]) for batch in c.export("ams-1", first, this_window())[1] if batch.get("late_windows"))
need(late == 5, f"{late} rows were saved late")
verdict(int(done.returncode == 0), f"{late} rows were late, and the agent exits with {done.returncode}")
