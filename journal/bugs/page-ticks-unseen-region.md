# The map ticked a region that the ranking did not read

**Found by** an independent tester of the gateway and the console (a model). After a site was resumed, its region had ✓ while it lost half of its pings and `anomalies` still left it out.

**Cause.** A row in `region_health` was taken as evidence that `anomalies` had looked at the region.

**Fix.** One function says whether a window covers a region: it leaves out none of its sites, and was not cut short. A tick needs that of every window in the span, all loaded, and of `region_health`. The matrix's calm cells and "no data" need it too.

By the code, a site that has just been added is in no window's `left_out_sites` before a query reads it, so the page can't see that case. It was not run.

**Test.** `PageEvidenceTest.aRegionThatTheRankingLeavesOutGetsNoTick`, in Chromium.

**Cost.** A region with a suspended site shows ? even if its other sites are calm.

**Rerun.** The tester's script found no false tick.
