# Standby feeds waited behind a planned change of sites

**Found by** an independent tester who checked recorded histories (a model), on real processes.

**How it showed.** A site was lost just after another had been added. The regional feeds of a query that looks back a minute began only a minute later.

**Cause.** A feed began no sooner than its query's newest version. An added or resumed site plans that version up to two minutes ahead. [A replacement](replacement-waits-behind-resume.md) had the same mistake.

**Fix.** A feed begins no sooner than the newest *text*.

**Test.** `SiteRepairTest.aStandbyFeedDoesNotWaitBehindAPlannedChangeOfSites`, which failed before the fix.

**Cost.** None known.

**The tester's script** was run once after the fix, on real processes, and passed.
