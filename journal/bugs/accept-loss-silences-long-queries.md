# After `accept-loss`, a query that looked back over two minutes gave no windows

**Found by** an independent tester of the runbook (a model), on real processes. After `site suspend`, `accept-loss` and `site resume`, a `HOP` of an hour gave 410 for all its earlier windows and for the coming hour, and `status` called it live.

**Cause.** A resumed site rejoined after two minutes at most, and the new version read the rest of its history from the trio's log. That had been given up, and the placer didn't know.

**Fix.** Members report the oldest window that they keep. A site that is left out stays out, at every renewal, until its trios have all that the version's first window looks back on. The windows name it meanwhile.

**Test.** `SiteRepairTest.aSiteThatLostItsDisksCountsAgainOnlyWhenItHasTheQuerysHistory`. Before the fix its console was told that a window was no longer kept.

**Cost.** A few bytes in each report. The site's new rows count in such a query only after its whole look-back.

**What remains.** A query that reads only that site can't leave it out, and still loses the windows that look back on the loss, and those before.

**The tester's script** gave no verdict at first, since it waited 170 s for the site to count again. A copy that lets the site stay left out, and requires the earlier windows, passed.
