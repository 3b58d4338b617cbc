# A short suspension took a site's earlier rows out of a young checkpointed table for good

**Found by** an independent tester who checked recorded histories (a model), on real processes. With a retention of 180 s, a site was suspended at 80 s and resumed at 140 s. The key that it had sent at the start never came back.

**Cause.** While all input is kept, the version without the site rebuilds its table, so no checkpoint has the site's rows. Nothing then kept the table's first input.

**Fix.** That input stays while a site is left out, until the table is twice as old as the retention time, a log nears its size limit, or a trio's disks fill.
The tester proposed keeping the earlier version's checkpoints. That would hold no log, but needs a second origin in each version, and was not tried.

**Test.** `SiteRepairTest.aYoungTableHasASitesEarlierRowsAfterASuspensionThatSpansTheirExpiry`, which failed before the fix.

**Cost.** Logs may hold up to twice the retention time, once.

**What remains.** After a later resume the table still lacks the site's earlier rows. The command and the windows say so.

**The tester's script** was run once after the fix, on real processes, and passed.
