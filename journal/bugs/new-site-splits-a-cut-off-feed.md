# A new site made consoles disagree on the feed of a site that was cut off

**Found by** an independent tester of the fixes to sites (a model), on real processes. A region's only site was cut off and suspended, and a new site was added there.
For 19 windows, the cut-off consoles showed a feed that lacked the new site's on-time rows and didn't say so. Nobody had forced anything.

**Cause.** Our own fix for [a new site that stayed shut](retired-region-keeps-new-site-shut.md) dropped the old feed and started it again. It can't tell a cut from a site that is off.
Its journal named that as a cost, but a wrong answer is worse than the wait that it cured.

**Fix.** That part is undone. A feed keeps a new site shut just as a query does, and `site add` and `status` name it and the step that opens the site.

**Tests.** `RetiredSiteTest.aSiteThatIsOnlyCutOffKeepsItsFeedBesideANewSite`, which failed before. `itsRegionsFeedKeepsANewSiteShutUntilItsConsolesAreGivenUp` replaces a test that demanded the unsafe opening.

**Cost.** An operator who switched a console site off without first setting `consoles: false` needs one more command before a new site in its region opens. The script `sites/retired-region-keeps-new-site-shut` shows that wait again.

**Rerun.** The tester's script passed once on real processes. The new site stayed shut during the cut.

**A drop during the cut** was suspected of the same. It doesn't happen: the query can be made again, but its new feed begins after the windows that the old one gave. `RetiredSiteTest.aQueryThatIsMadeAgainDuringItsCut…` shows that, also past the retention time.
