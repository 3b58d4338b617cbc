# A shared job failed when only some of its queries read an added column

- **Found by** an independent tester of SQL (a model).
- **How it showed.** After `ADD COLUMN attempts`, `SUM(attempts)` and `COUNT(*)` by the same key were one family. Their job stopped with `Ref[column=2, type=BIGINT] is not among […]`, and both ran alone.
- **Cause.** A query's scan lacks the added columns that it doesn't read, so `source`, `site` and `region` have other numbers in each. The fused plan put all members' calls over each member's own scan.
  For the same reason, two such queries grouped by a column and `site` were not one family.
- **Fix.** The fused aggregates read the widest of the members' scans, and their expressions are renumbered for it. A family's name is independent of the scan's width. Queries' own plans are unchanged, and a fused plan has nothing that 0.3 can't run.
- **Test.** `SharedPlanTest.queriesShareWhicheverAddedColumnsTheyRead` failed with "not of one family", and `anyQueriesOverAddedColumnsAgreeWithUnsharedRuns`, over generated queries, with the tester's error.
- **Cost.** The name of a family keyed by a column and `source`, `site` or `region` changes once, so its next job doesn't inherit the number of slices.
- **Result.** The tester's script passes.
