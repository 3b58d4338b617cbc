# `LAG` in the order of `window_start` lost the window before

**Found by** an independent tester (a model), on real processes.

**How it showed.** Over a `TUMBLE` of 3 s, with a range of 3 s, it was always null.

**Cause.** A group was forgotten once its time was a range older than the present second. A window's start lies before the second that gives it.

**Fix.** The plan says how far the times lie before their seconds.

**Test.** `SequenceQueriesTest.aLagReachesJustTheWindowBeforeByAnyOfItsBounds`, against DuckDB, and `AmendedPlansTest`.

**Cost.** [A plan of 0.5](../amended-plans.md) gives what it did until its query is replaced.
