# `leave_out_after` left out a site that was sealing

**Found by** an independent tester of history (a model), by reading. A test of the placer confirmed it; it was not run on real processes.

**Cause.** The option is for a site that has sealed nothing for so long, but the placer measured how far behind the site was.

**Fix.** The placer notes when each trio was last seen to seal a window, and counts from then. A new placer goes by how far behind the site is until it sees a seal.

**Test.** `LateSitesTest.aSiteIsLeftOutOnlyOnceItHasSealedNothingForAWhile`, which failed before the fix.

**Cost.** A site that seals slowly holds such a query up until it is suspended.
