# `LAG`, `SESSION` and `ASOF JOIN` took a time that can be null

**Found by** an independent tester (a model), by reading the code.

**How it showed.** The planner accepted `ARG_MAX(ts, x)` and the time of an outer join's padded side, though those operators have no place for a row without a time. No wrong result was recorded.

**Cause.** It asked only whether a time lies in its row's window.

**Fix.** `Nullability` refuses such a time, unless a filter has dropped the nulls.

**Test.** `SequenceQueriesTest.rowsFollowEachOtherOnlyByATimeThatEachHas`.

**Cost.** A stored query runs on, and its replacement needs the filter.
