# After an upgrade, SQL lacked every late row that 0.4 had saved

**Found by** an independent tester (a model), on real processes.

**How it showed.** Of 10 punctual and 90 late rows, the export had all and SQL counted 10. A query with an allowed lateness missed them too (`waiting-query-misses-upgraded-late-rows`).

**Cause.** A late batch [arrives](../arrivals.md) through a notice, and 0.4 wrote none.

**Fix.** After a start, each member looks through its log's index from the oldest page, until it meets a punctual batch of 0.5 or later. It takes each earlier release's late batch through what a resend would, so the batch arrives once, in the present. Questions wait for that.
Letting readers take such a batch as having arrived just after its own window was rejected. A resend would count it twice, and a replay would change windows that 0.4 had given.
So a query with an allowed lateness counts these rows only if the upgrade ends within that lateness. And a member may answer a few seconds before a peer has sent a batch that only the other two held.

**Test.** `ReleasedDataTest.eachLateBatchOfAReleaseWithoutNoticesArrivesOnce`.

**Cost.** Each start reads the index of the oldest page. Until 0.4's batches have expired it reads all of theirs, and questions about raw rows wait or get 503 meanwhile.
