# The force of a suspension lasted 30 s, whatever happened meanwhile

**Found by** an independent tester (a model), by reading, and shown in the simulator both ways. After `suspend --force` and `resume`, a plain `suspend` was forced too, so a table kept the site's rows without the operator's leave.
And a forced suspension that had to wait for a table's nodes lost its force, so the query never left the site out. `status` then blamed a stage.

**Cause.** The placer remembered a forced site for a fixed time.

**Fix.** It remembers it until the resume. The force applies only to a change of sites, of a version that still has windows to give and counts that site; before, it also skipped the proof for a drop or a replacement.
`status` shows `suspension-waits`, with the reason, while a query counts a suspended site.

**Tests.** `SiteRepairTest.aResumeEndsTheForceOfASuspension` and `aForcedSuspensionThatMustWaitStaysForced`, which failed before.

**What is left.** The force is not in the catalog, so a new placer needs the order again. `status` says so.
`SiteRepairTest.aForcedSuspensionThatMustWaitOutlivesThePlacer` shows it, and is expected to fail. A fix needs a new field in the catalog, and has not been tried.
