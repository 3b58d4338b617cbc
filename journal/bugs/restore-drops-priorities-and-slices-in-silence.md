# A restore dropped the priorities and slices of the cluster file's queries

**Found by.** An independent tester (a model).

**How it showed.** It said "Restored no SQL", exited with 0, and the query was protected again.

**Cause.** Only queries that the restore created got their settings.

**Fix.** Those with the same text get them too. A priority that an operator has set in this cluster stays, and the answer says so. Of two orders for slices the larger holds.

**Test.** `ReadersMeaningTest.aRestoreGivesTheClusterFilesQueriesTheirPrioritiesAndSlices`.

**Cost.** None.
