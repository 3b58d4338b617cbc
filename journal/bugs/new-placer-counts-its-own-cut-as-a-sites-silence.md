# A new placer counts its own cut as a site's silence

**Found by** an independent tester (a model), trying to break [the quicker decision](../quick-decisions.md). That caused it, and no release had it.

One site was cut off for 8 s. As it returned, the placer's site was cut off for 7 s. A query with `leave_out_after = '12 s'` then left the second site out. Its windows said so.

**Cause.** A new placer counted all the time for which it had not heard its predecessor's site. It had itself been at the first site, so that was both cuts.

**Fix.** It counts only the 2 or 3 s for which most members must have missed the placer before it could take over.

**Test.** `QuickDecisionTest.aNewPlacerDoesNotCountItsOwnCutAsTheSilenceOfTheFormersSite`.
