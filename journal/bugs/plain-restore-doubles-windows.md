# A plain `pg_restore --clean` made the sink deliver windows twice, or leave a gap

**Found by** an independent tester of the clients (a model). The dump's windows were there twice, and the table lost its key. If the sink had started after the dump, the windows in between were missing for good.

**Cause.** Such a restore makes the table empty, fills it later and adds its key last. The sink took the empty table for one that had lost everything. [The earlier fix](sink-gap-after-pg-restore.md) had only a restore in one transaction in mind.

**Fix.** The sink neither resumes nor writes while the table has no unique index, and it waits after "no such table". A query's first window is written only if the table still has none of it.
The report proposed naming the key in `ON CONFLICT`, which would have refused a table whose key has a further column, as one partitioned by time must.

**Test.** `SinkTest.assertARestoreInSeveralStepsIsAwaited`, which failed before. The script holds, also with the sink restarted.

**Cost.** A table that its owner made with no key gets nothing until it has one. If a restore leaves the table absent for 2 s, the sink makes it anew, and the restore reports errors.
