# The sink wrote to a partitioned table in the middle of its restore

**Found by** an independent tester (a model). It came from reading the code.

**Cause.** Such a table's key exists before its partitions' do.

**Fix.** The key must be valid.

**Test.** `SinkTest.postgresGetsEachWindowOnce` (`assertARestoreInSeveralStepsIsAwaited`).

**Cost.** None.
