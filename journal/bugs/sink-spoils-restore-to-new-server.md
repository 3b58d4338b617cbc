# A waiting sink spoiled a restore to a new server

**Found by** an independent tester (a model). The dump's `COPY` failed on a duplicate key, so the older windows were missing.

**Cause.** The sink made its table at the empty server, and began to fill it.

**Fix.** A sink that has delivered a window never makes the table again. It waits, and says so. One that starts at an empty server has no way to know.

**Test.** `SinkTest.postgresGetsEachWindowOnce`, on a real PostgreSQL (`assertWhatARestoreTakesAwayIsAwaited`).

**Cost.** To begin afresh after dropping the table takes a restart of the sink.
