# `braid run` counted a batch twice if its second copy had the rows in another order

**Found by** an independent tester of SQL (a model). A record of what a probe sent, with a reordered retry, gave 4 rows for 2.

**Cause.** It knew a batch by the digest of its bytes.

**Fix.** It goes by `RowOrder.digest`, which ingest now also uses to compare batches that overlap.

**Test.** `RunCommandTest.aBatchThatComesAgainWithItsRowsInAnotherOrderCountsOnce`.

**Cost.** Each batch of the input is decoded and sorted once more.

**Rerun** of the case that showed it, once, on real processes: the batch counts once.
