# After an upgrade, questions omitted rows that the log still had

**Found by** an independent tester (a model), in the fix of `size-limit-sums-unequal-spans`. No release had it.

**How it showed.** The retention had been raised under 0.5, which counted 100 rows. The upgraded cluster counted none.

**Cause.** A catalog with no mark of what has expired took 0.5's mark in its place. That one says where a new query may start, which is later.

**Fix.** The mark only excuses rows that are missing, and hides none that are there. The first fix dropped the mark, [which was wrong too](upgrade-takes-expiry-for-a-gap.md).

**Test.** `CoverageTest.whatMayHaveExpiredCountsWhileItIsThere`.

**Cost.** None.
