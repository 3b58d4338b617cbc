# A resumed site stayed out of every query while another resumed site was late

**Found by** an independent tester who checked recorded histories (a model), on real processes. Two sites were resumed together, and one still sealed nothing. After 40 s the sound one was still left out.

**Cause.** A query wanted all sites that were not suspended, and changed its sites only if all that came sealed on time.

**Fix.** A site that a version leaves out is not wanted until it seals on time (`QuerySites.notBack`).

**Test.** `SiteRepairTest.aResumedSiteRejoinsThoughAnotherIsStillAway`, which failed before the fix.

**Cost.** None known.

**The tester's script** was run once after the fix, on real processes, and passed.
