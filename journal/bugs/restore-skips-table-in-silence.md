# A restore left a table's rows out, with no word

**Found by** an independent tester (a model), on real processes.

**How it showed.** After a total loss, a tenant inserted one row before the restore. The restore exited with 0, and none of the backup's 500 rows was there.

**Cause.** A fill that met rows did nothing, and its answer looked like that of one that had worked.

**Fix.** The restore counts the backup's rows that the table lacks or has otherwise, names the table and exits with 1. It still doesn't merge them, since that would undo deletions. See [restores](../restores.md).

**Test.** `RestoreTest.rowsThatAreLeftOutAreCounted`.

**Cost.** Restoring an older backup into a cluster whose tables have changed now exits with 1.
