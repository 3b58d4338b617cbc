# A restore silently changed the rows of a query that 0.3 had made

**Found by** an independent tester of this round's fixes (a model). 0.3 ran `SELECT k, v - 100 AS v … ORDER BY ABS(v)` by the selected `v`, as its manual said. Restored, the query sorted by the input's `v`, and the answer named no problem.
The same tester found that a running query with a `//` comment was no longer restored (`restore-refuses-old-comment`).

**Cause.** Two of our own fixes met. The planner was [mended](sql-misreadings.md) to give the standard's answer and to refuse some spellings, and the restore plans an old text as if it were new.

**Fix.** A query that an earlier release made is planned by `planStored`, which skips the checks of spelling, and refuses an `ORDER BY` whose meaning has changed. Any query whose plan lacks the backup's fingerprint is named too.

We first refused that `ORDER BY` everywhere. Two tests that compare with DuckDB failed, rightly: new SQL should get the standard's answer.

**Tests.** `EarlierScriptsTest`, and `DefinitionsTest.aQueryWithAnOldCommentIsRestoredAndOneWhosePlanHasChangedIsNamed`.

**Cost.** Such a query has to be edited before it is restored. Sending its text again as a script gives it the new meaning, as the changelog says.

**Rerun.** `restore-refuses-old-comment` passes. The other script waited for rows from a query that is now refused, so a reviewer (a model) mended it: a query that is not restored must be named, with the remedy,
and the control's must be restored. It passes on real processes, with its control, and still shows the bug on the commit before the fix.
