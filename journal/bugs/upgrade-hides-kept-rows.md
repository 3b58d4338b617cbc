# After an upgrade, questions omitted rows that the log still had

**Found by** an independent tester (a model), in the fix of `size-limit-sums-unequal-spans`. No release had it.

**How it showed.** The retention had been raised under 0.5, which counted 100 rows. The upgraded cluster counted none.

**Cause.** A catalog with no mark of what has expired took 0.5's mark in its place. That one says where a new query may start, which is later.

**Fix.** Such a catalog has no mark, so whatever is missing within the retention time is named as a gap.

**Test.** `StateSectionsTest`.

**Cost.** None.
