# Two queries with the same `LATEST` of sums disagreed for good

**Found by** an independent tester (a model), on real processes.

**How it showed.** One counted 5 keys and the other, which had been started in the past, 15.

**Cause.** Only the readers of tables with shares moved to an older table.

**Fix.** Those of tables with baselines move too, once the older one is exact for their sites.

**Test.** `SameLatestTest.readersMoveToTheTableOfAQueryThatStartsEarlier`.

**Cost.** One more version of each reader. They still differ until the query from the past is on time, and for the move, which takes a few seconds and a tenth of what it must replay.
