# A new site never opened in a region whose only other site was retired

**Found by** an independent tester of the promises (a model), on real processes, with no fault. The retired site had consoles, and the region had a feed, or a query that read only it.

**Cause.** A site opens once every reader has a version that counts it. Consoles that can't be told of that change must starve at its window, which takes a trio of the reader that obeys the hold. This reader had none running, so every try was given up.

**Fix.** Such a feed is dropped, as it would be after half the retention time, and starts again over the new site. No try is begun that can't be confirmed.

A query can't be treated so. If the old site is only cut off, its consoles go on with windows that lack the new site's rows and don't say so. No message can tell that from a site that is off, so opening by itself can't be safe.
`site add` and `status` now name the query, and the step by which an operator says that those consoles are gone.

**Tests.** `RetiredSiteTest.itsRegionsFeedDoesNotKeepANewSiteThereShut` and `aQueryThatOnlyItFeedsKeepsANewSiteShutUntilItsConsolesAreGivenUp`, which failed before.

**Cost.** If the suspended site was only cut off, its own consoles may have had windows of the dropped feed without the new site's rows.

**Undone for feeds.** A tester [showed that cost](new-site-splits-a-cut-off-feed.md) as a wrong answer, so a feed is now treated like a query.

**The tester's script** was run once after the fix, on real processes, and passed.
