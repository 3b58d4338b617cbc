#!/usr/bin/env python3
"""An operator restores a dump that is ten seconds old into the running PostgreSQL, with pg_restore --clean --single-transaction.
--control stops the sink for the restore, and starts it again afterwards."""
from rig import *

database = Postgres()
cluster = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, v BIGINT); CREATE QUERY q AS SELECT COUNT(*) AS n FROM s;", jit=True, patience=10).form()
start = lambda: tool("sink.log", "sink", "q", "--nodes", cluster.urls(), "--database", database.url)
server = ["-h", "127.0.0.1", "-p", str(database.port), "-U", "braid", "-d", "postgres"]
sink = start()
need(eventually(lambda: len(database.windows("q")) > 3), "nothing was delivered")
subprocess.run([database.bin + "/pg_dump", *server, "-Fc", "-f", "dump"], check=True)
time.sleep(10)
newest = database.windows("q")[-1]
if CONTROL:
    kill(sink)
subprocess.run([database.bin + "/pg_restore", *server, "--clean", "--single-transaction", "dump"], check=True)
say("restored; the table had windows up to", newest)
if CONTROL:
    sink = start()
eventually(lambda: sink.poll() is not None or database.windows("q")[-1] > newest + 5)
kill(sink)
sink = start()
need(eventually(lambda: database.windows("q")[-1] > newest + 15), "the sink did not go on")
print(*(line[:160] for line in text_of("sink.log").splitlines()), sep="\n")
gaps = faults_of(database.windows("q"))
verdict(1 if gaps else 0, f"gaps in the table, even after a restart of the sink: {gaps}")
