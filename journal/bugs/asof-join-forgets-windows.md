# `ASOF JOIN` found no earlier result of a window

**Found by** an independent tester (a model), on real processes.

**How it showed.** Joined with the totals of a `TUMBLE`, nearly no row had a match.

**Cause.** Any right side with a window passed for a table, which has all its rows in every second.

**Fix.** A window's results count as a stream, and get a `LATEST`. Like any, that needs `THIS_SECOND()` as their time, and is refused otherwise. The rows of a window that slides by the second are still searched as they are.

**Test.** `SequenceQueriesTest.anAsOfJoinFindsTheResultOfAnEarlierWindow` and `orElseItIsRefused`.

**Cost.** A stored plan stays wrong until its query is replaced.
