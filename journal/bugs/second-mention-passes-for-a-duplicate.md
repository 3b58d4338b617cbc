# A second mention's replies passed for duplicates

**Found by** an independent tester (a model). With `-D -i 1`, 600 pings gave 520 rows. It was a regression of [the fix for duplicates](duplicate-replies-count-as-pings.md).

**Cause.** Stamps were cut to milliseconds before they were compared, and the first ping decided for the whole run.

**Fix.** The comparison is exact, and allows for the times' rounding. A duplicate is never faster and never times out, so such a line corrects the verdict, and the dropped replies are sent.

**Test.** `FpingTest.aSecondMentionThatLooksLikeADuplicateLosesNoReply`.

**Cost.** Up to 100 duplicates are remembered for each target.
