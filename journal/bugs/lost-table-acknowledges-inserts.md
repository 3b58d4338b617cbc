# A lost table acknowledged INSERTs

**Found by** an independent tester (a model).

**How it showed.** After `accept-loss`, an `INSERT` got 200, nothing could read it, and `status` saw no problem.

**Cause.** An `INSERT` needs only the log, and a loss was reported only through a reader.

**Fix.** Some member must say that it has the table before a change is answered. `status` shows `table-lost`.

**Test.** `ChangeOrderTest.aLostTableTakesNoInsertAndStatusNamesIt`.

**Cost.** Changes wait while no member that answers has the table.
