# A query that was still to start kept a new site's rows late

**Found by** an independent tester of replicas (a model), as a lead from reading. One who checked recorded histories showed it on real processes.

**How it showed.** A query was created to start in 50 minutes, and then a site was added. Until that start, all the site's receipts said that its rows were late, and no query counted them.

**Cause.** A new trio opens at the latest window at which some query's old version ends. One that is still to start ends at its own first window.

**Fix.** A version that ends before it has read any input doesn't count for that. Its successor has the new site in all its windows.

**Test.** `SiteRepairTest.aQueryThatIsStillToStartHoldsBackNoNewSiteAndNoGainedStream`, which failed before the fix. It also checks a gained stream, which needed no change.

**Cost.** None known.

**The tester's script** was run once after the fix, on real processes, and passed.
