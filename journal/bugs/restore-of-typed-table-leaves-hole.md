# Restoring a typed table alone left a hole

**Found by** an independent tester (a model). The windows since the dump had no rows.

**Cause.** The sink looked for its last window only in `braid_windows`.

**Fix.** Each write demands that the query's table still has its newest rows. `resume` goes back to the first window whose rows it lacks, and writes only those again, which needs no right to delete.

**Test.** `SinkTest.assertRowsThatOnlyTheTypedTableLostComeAgain`.

**Cost.** One more index lookup for each window. A hole that is over a day old isn't looked for.
