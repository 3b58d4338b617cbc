# A query with `leave_out_after` left out a sound site that had just been added

**Found by** an independent tester of the promises (a model), on real processes, with no fault. Windows lacked rows that their receipts called on time, and named the site as left out.

**Cause.** A trio that had reported no seal counted as silent for as long as the placer had been in office. A new trio reports none until its members have merged, so it was left out as soon as it was admitted.

**Fix.** A trio's silence begins no sooner than the end of its first window.
By reading, the old measure can still start standby feeds for a minute when a site is added. That costs work, and changes no window.

**Test.** `FeedsTest.anAddedSiteIsNotSilentBeforeItsFirstWindow`, which failed before.

**Cost.** None known.

**The tester's script** was run once after the fix, on real processes, and passed.
