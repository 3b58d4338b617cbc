#!/usr/bin/env python3
"""An operator restores a dump into the running PostgreSQL with a plain `pg_restore --clean`. The database has another, larger table.
RESTART=1 restarts the sink between the dump and the restore. --control adds --single-transaction."""
from rig import *

database = Postgres()
database.sql("CREATE TABLE analytics AS SELECT n, md5(n::text) AS t FROM generate_series(1, 8000000) n")
cluster = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;", jit=True, patience=10).form()
start = lambda: tool("sink.log", "sink", "q", "--nodes", cluster.urls(), "--database", database.url)
windows = lambda: [int(w) for w in database.sql("SELECT window_number FROM braid_windows ORDER BY 1")]
server = ["-h", "127.0.0.1", "-p", str(database.port), "-U", "braid", "-d", "postgres"]
sink = start()
need(eventually(lambda: len(windows()) > 5), "nothing was delivered")
subprocess.run([database.bin + "/pg_dump", *server, "-Fc", "-Z0", "-f", "dump"], check=True)
time.sleep(5)
if os.environ.get("RESTART"):
    kill(sink)
    sink = start()
    time.sleep(6)
newest, began = windows()[-1], time.time()
restore = launch([database.bin + "/pg_restore", *server, "--clean", *["--single-transaction"] * CONTROL, "dump"], "restore.log")
while restore.poll() is None or sink.poll() is not None:
    if sink.poll() is not None:
        say("the sink has exited; starting it again, as a service manager would")
        sink = start()
    time.sleep(0.2)
say(f"the restore took {time.time() - began:.1f} s, and exited with", restore.returncode, text_of("restore.log")[:200])
need(eventually(lambda: windows()[-1] > newest + 20), "the sink did not go on")
print(*(line[:160] for line in text_of("sink.log").splitlines()), sep="\n")
found = windows()
twice, lacking = len(found) - len(set(found)), found[-1] - found[0] + 1 - len(set(found))
key = database.sql("SELECT conname FROM pg_constraint WHERE conrelid = 'braid_windows'::regclass AND contype = 'p'")
verdict(1 if twice or lacking else 0, f"{twice} windows twice, {lacking} lacking; primary key: {key}")
