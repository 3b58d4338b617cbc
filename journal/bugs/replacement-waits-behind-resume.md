# After a resume, a replacement waited for the query's whole look-back

**Found by** an independent tester who checked recorded histories (a model), on real processes. An earlier tester had listed it as a lead. The new text began after a minute, not three seconds.

**Cause.** The resume had planned a version one look-back ahead, and a replacement began no sooner than the newest version.

**Fix.** It begins no sooner than the newest *text*. Planned versions that only change that text's sites are cut off, and the new text takes the sites as they are then.

**Test.** `SiteRepairTest.aReplacementDoesNotWaitBehindAPlannedChangeOfSites`, which failed before the fix.

**Cost.** None known.

**The tester's script** was run once after the fix, on real processes, and passed.
