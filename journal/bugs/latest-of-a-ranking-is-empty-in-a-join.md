# The `LATEST` of a ranking was another, empty table in a join

**Found by** an independent tester (a model), on real processes.

**How it showed.** One query listed ten keys, and another that joined the same `LATEST` found none.

**Cause.** The id counted the steps that only pick a ranking's candidates or winners on the way, and those depend on where the planner runs it.

**Fix.** The id leaves such steps out. Readers that 0.5 kept apart move to the older table.

**Test.** `TableIdsTest.everyReaderOfALatestGetsTheSameId`, with fourteen views and six readers. Six of the views failed before.

**Cost.** None.
