# The resume after `accept-loss` destroyed a checkpointed table

**Found by** an independent tester of this round's fixes (a model), on real processes. The query stopped with `state-lost` three seconds after the resume, and its mend emptied the sound sites' rows too.

**Cause.** The next version chose to replay the site's input from before the suspension. It went by the catalog's safe window, which doesn't tell that a trio has given its windows up.

**Fix.** The choice also goes by what the returning trios report. So the site waits for a checkpoint from after the loss, and is then named in `tables_lack_sites`.

**Test.** `SiteRepairTest.aCheckpointedTableOutlivesTheLossOfOneSitesDisks`, which failed before the fix.

**Cost.** The site rejoins such a query a minute or two later.

**The tester's script** was run once after the fix, on real processes, and passed.
