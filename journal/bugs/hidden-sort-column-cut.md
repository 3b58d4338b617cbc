# A small result was cut because of a text that only its order used

- **Found by** an independent tester of SQL (a model).
- **How it showed.** `SELECT n FROM lookups ORDER BY answer`, with 5,000 answers of 1 kB, gave 4,113 rows and `more_rows: 887`.
- **Cause.** The limit of 4 MiB weighed every column of the final stage, and those that only the order uses are dropped later.
- **Fix.** A plan that is ordered by a text that it doesn't select says how many columns are shown, and only those count. Replicas must cut alike, so a running query keeps its plan,
  and while nodes of 0.3 may run, a new one gets the plan that 0.3 would make.
- **Not done.** Weighing less in the final stage alone, as the report proposed, would skip rows in the middle, since producers cut first. Replacing the text by its rank needs no new field,
  but producers could then not cut at all, and a large result would stop its query.
- **Test.** `LongSortKeyTest`, which got 4,109 of 5,000 rows before the fix, and `ReleasedDataTest.aQueryBegunDuringAnUpgradeHasAPlanThatOlderNodesRead`.
- **Cost.** The texts must still travel, so a result is cut where they and its values pass 12 MiB of UTF-8, which a frame can hold. Numbers that only the order uses still count, at 8 bytes a row.
- **Result.** The tester's script passes.
