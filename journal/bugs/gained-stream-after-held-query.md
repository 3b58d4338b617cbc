# A query that had waited past the retention time skipped windows when another site gained its stream

**Found by** an independent tester of this round's fixes (a model), on real processes. The only site of a stream was suspended for longer than the retention time, and then another site was given the stream. Consoles got 410 for about 50 held windows, and then went on.

**Cause.** The fix of [stranded-query-holds-all-logs](stranded-query-holds-all-logs.md) made it. The other site no longer keeps its log for such a query, and the next version began at the first held window all the same.

**Fix.** The site had no rows of that stream then. When it gains one, the catalog notes how far each of its trios has sealed (`Feed.gainedAt`), and earlier windows count as empty, as those before a new site opened do.
Replicas ask for neither frames nor a share of a table from before, and the placer doesn't count such windows as input that has expired.

**Test.** `SiteRepairTest.aQueryThatHasWaitedPastTheRetentionTimeSkipsNoWindowWhenAnotherSiteGainsItsStream`, which was expected to fail. It now also runs with a table that trios keep and a checkpointed one; those two cases were not run before the fix.

**Cost.** A new section in the catalog, written only once every node is upgraded. Until then no site lets its log go for such a query.

**The tester's script** was run once after the fix, on real processes, and passed.
