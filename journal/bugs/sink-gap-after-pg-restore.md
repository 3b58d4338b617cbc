# A restore into a running PostgreSQL left a gap that the sink never filled

**Found by** an independent tester of the connectors (a model), with `pg_restore --clean --single-transaction`. Ten windows were missing, and nothing was logged.

**Cause.** The sink asked for the table's last window only after an error, and its connection never broke.

**Fix.** Each insert is made only if the last window is still there. If it isn't, the sink asks again and goes on from there.

**Test.** The end of `SinkTest.postgresGetsEachWindowOnce`, which failed before.

**Cost.** One lookup by primary key for each window.

**Rerun.** The script holds.
