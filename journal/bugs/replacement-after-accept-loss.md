# After `accept-loss`, the next replacement destroyed a checkpointed table

**Found by** reading [an earlier fix](accept-loss-loses-checkpointed-table.md), and shown in the simulator. It takes a table that is younger than the retention time.

**How it showed.** The table outlived the loss of one site's disks and the resume. Then `CREATE OR REPLACE` stopped the query with `state-lost`, which costs the sound sites' rows too.

**Cause.** That fix asked only a *returning* trio which windows it had given up. For the next version the trio was an ordinary one, so the table was rebuilt from input that was gone.

**Fix.** Every trio that a version counts is asked. A table that lacks some of a site's rows is never rebuilt, since that site may be silent just then.

**Test.** `SiteRepairTest.aCheckpointedTableOutlivesTheLossOfOneSitesDisks` now ends with a replacement, which failed before the fix.

**Cost.** Such a table is treated as one whose input has expired, so suspending a site that feeds it needs `--force`.
