# `LAG` in the order of `window_start` lost the window before

**Found by** an independent tester (a model), on real processes.

**How it showed.** Over a `TUMBLE` of 3 s, with a range of 3 s, it was always null.

**Cause.** A group was forgotten once its time was a range older than the present second. A window's start lies before the second that gives it.

**Fix.** The operator learns from its first row how far the times lie from their seconds. That mends stored plans too, which a field in the plan would not.

**Test.** `SequenceQueriesTest.aLagReachesJustTheWindowBeforeByAnyOfItsBounds`, against DuckDB.

**Cost.** None.
