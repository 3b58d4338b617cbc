# A restore gave a running query's name to a table

**Found by** an independent tester (a model), on real processes.

**How it showed.** A table was dropped after a backup, and a query took its name. The restore exited with 0, and questions about that name then got 400.

**Cause.** Only scripts asked whether a name is free.

**Fix.** A restore asks `RelationNames` too, and names what it leaves out. Two that shared a name in the backup, as 0.5 allowed, are both restored.

**Test.** `RestoreTest.aNameThatHasGoneToSomethingElseIsNotDoubled`.

**Cost.** None.
