# A typed sink ended after a restore from before a new column

**Found by** an independent tester (a model). It exited with 42703.

**Cause.** It remembered the table's columns for as long as the connection lasted.

**Fix.** It reads them before each window, and [waits](restore-ends-sink-that-is-not-owner.md) if one goes in between.

**Test.** `SinkTest.postgresGetsEachWindowOnce`, on a real PostgreSQL (`assertAWindowIsNeverRecordedWithoutItsTypedRows`).

**Cost.** One more round trip to the database for each typed window.
