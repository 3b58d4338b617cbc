# A query that had waited past the retention time skipped windows when another site gained its stream (open)

**Found by** an independent tester of this round's fixes (a model), on real processes. The only site of a stream was suspended for longer than the retention time, and then another site was given the stream. Consoles got 410 for about 50 held windows, and then went on.

**Cause.** The fix of [stranded-query-holds-all-logs](stranded-query-holds-all-logs.md) made it. The other site no longer keeps its log for such a query, and the next version begins at the first held window all the same.

**Why it is open.** It was found too late to try a fix. The new site had no rows of that stream then, so the windows could be given as empty, if the catalog noted the window at which a site gains a stream and `Dataflow.firstFrame` went by it.
The earlier fix stays: those windows have no rows, and without it every site's disk fills.

**Test.** `SiteRepairTest.aQueryThatHasWaitedPastTheRetentionTimeSkipsNoWindowWhenAnotherSiteGainsItsStream`, expected to fail.
