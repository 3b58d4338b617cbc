# A running query's own script was refused once a time in it had passed

**Found by** an independent tester (a model), on real processes.

**How it showed.** The same script got 200, and nine seconds later 400.

**Cause.** Fixed times were checked against the present, though nothing was to start.

**Fix.** They are checked after planning, and only if no query has that text and plan. The text alone would not do, since a view may have changed.

**Test.** `FixedTimesTest`.

**Cost.** None.
