# While two of three sites were being drained, a new or replaced query gave no window

**Found by** an independent tester of this round's fixes (a model), on real processes, with no fault.

**Cause.** The new version got one replica of each stage, at the only site with usable nodes. That site reads two others, so its final replica reads only producers elsewhere, and had none.

**Fix.** That of [crash-beside-drained-site](crash-beside-drained-site.md), which also holds for a first placement.

**Test.** `DrainedSitesTest.aNewQueryRunsAtASecondSiteThoughBothAreBeingDrained`, which failed before the fix for both shapes of query.

**Cost.** One of the two drains doesn't end until a site is suspended, or gets another node.

**The tester's script** was run once after the fix, on real processes, and passed.
