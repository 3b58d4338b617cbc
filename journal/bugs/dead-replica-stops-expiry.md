# A dead replica of a query with a checkpointed table kept every log from expiring

**Found by** an independent tester of repairs (a model), on real processes. One of two sites was lost and suspended, and every query was live. With a retention of 60 s, batches were still there after 170 s.

**Cause.** The placer let no input go while any replica of such a query gave no report, since that one might need it. A replica with nowhere to move to never reports again.

**Fix.** [Twins that share the last site](one-site-left-keeps-one-replica.md) give the tester's replica a successor. The cause stayed, as for a dead console site's final replica when every other site has one.
Now a replica holds nothing once its node has been lost for the retention time, if a twin serves and is level. Until then it holds only what would be kept anyway.

**Test.** `SiteRemovalTest`, which failed before. `RepairTimeTest` shows what the fix counts on: a table's replica whose checkpoint is older than the input copies its twin.
Two tries to strand a table's own replica in the simulator failed in their setup, so that test puts old files back instead.

**Cost.** If the twin's disk is lost as well after that time, the dead node's checkpoint can no longer rebuild the table. A new placer counts the time anew.

**The tester's script** was run once on real processes with only the first of these fixes, and passed.

**Undone once.** With 3c1a52ca, a case of `SiteRepairTest.aQueryThatHasWaitedPastTheRetentionTimeSkipsNoWindowWhenAnotherSiteGainsItsStream` stalled, and the commit was reverted.
Its query read only a site that was dead and suspended. The dead replica had by chance kept that site's hold at the table's first window. Without it, the hold moved up one window, to a checkpoint.
The table could then no longer be rebuilt without the site, so the next version went on waiting for it, as it must until the suspension is forced.
Now the hold of a trio stays where it is while most of its members are silent. Their logs don't grow meanwhile, so that costs nothing.
