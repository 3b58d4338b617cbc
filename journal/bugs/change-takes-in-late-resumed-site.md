# After an early resume, the next change made a query wait for the site that was still away

**Found by** an independent tester who checked recorded histories (a model), on real processes. A replacement, or another site's suspension, got 200, and the query was stale from then on.

**Cause.** Every new version counted all sites that were not suspended. Only the planned return of a site asked whether it sealed on time.

**Fix.** Replacements and renewals keep such a site out, by the rule of [resume-waits-for-another-site](resume-waits-for-another-site.md), unless they read no other.

**Test.** `SiteRepairTest.aSiteThatIsResumedEarlyStaysOutThroughOtherChanges`, whose two cases failed before the fix.

**Cost.** None known. A new query, or a stopped one that is mended, still counts every site that is not suspended.

**The tester's script** was run once after the fix, on real processes, and passed.
