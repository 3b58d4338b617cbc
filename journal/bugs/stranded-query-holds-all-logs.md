# A query that read only a suspended site kept every site's log from expiring

**Found by** review of [waiting-query-holds-all-logs](waiting-query-holds-all-logs.md), whose fix covered feeds alone. In the simulator, another site had expired nothing 200 s after the retention was set to 60 s.

**Cause.** The catalog had one safe window for all trios: the oldest that any version needs. Such a query waits for as long as its site is away.

**Fix.** A version that reads suspended sites alone no longer counts for that window. It holds its own trios instead, in `Feed.heldFromWindow`. Logs, spools, checkpoints and the choice of a next version's start all go by the window of the trios concerned.
Stopping the query after the retention time would have been simpler, but would lose its windows and perhaps its table if the site did return.

**Test.** `TableCustodyTest.aQueryThatReadsOnlyASuspendedSiteHoldsThatSitesLogAndNoOther`, with both kinds of table. It grew from a test that was expected to fail, and also brings the site back after twice the retention time, and checks the rows.

**Cost.** A new section in the catalog, written only once every node is upgraded. While a query is that far behind, a replacement that rebuilds its table and also reads other sites is refused.
