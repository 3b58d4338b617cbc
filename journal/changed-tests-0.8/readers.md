# Changed tests: readers, guards and upgrades

| Test | Change | Reason |
| --- | --- | --- |
| `RetiredSiteTest.itsNeighboursCanBeRestartedAndReplaced` | It first expects a refusal, and then runs `site remove`. | It asserted the bug: a site that was only suspended and silent counted as retired. |
| `OwedRowsTest.logsThatFillRefuseBatchesAndLetNoneGo` | It looks for `input-held` just before the return, and not 30 s after it. | The return now begins beside a full site, which ends that warning. |
| `OwedRowsTest.aForcedSuspensionMakesRoomAndOnlyThatAbsenceIsLost` | It no longer resumes the site before the force. `aForcedSuspensionMakesRoomEvenOnceAReturnHasBegun` does that. | The resume now brings the rows back, so there was no loss left to measure. |
| `sites/retired-site-wedges-its-neighbour.py`, `sites/lender.py` | They run `site remove`. | As in the first row |
| `SiteRemovalTest.theLastNodeOfASiteCanBeDrainedAndRemoved` | The cluster's only console node is first refused, and then removed by force. | It relied on those results being computable again, which they need not stay. |
| `Layer` | It has one more shape, so `--stacked` draws other stacks. | No shape's table held all of its input's columns. |
