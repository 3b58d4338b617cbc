# An `ASOF JOIN` that 0.5 computed rightly was refused

**Found by** an independent tester (a model), on real processes.

**How it showed.** A restore left out a query with `a.ts <= b.window_end` over a `HOP` that slides by a second.

**Cause.** [An earlier fix](asof-join-forgets-windows.md) took every window's results for a stream, in which no join can look ahead.

**Fix.** A join that looks ahead searches this second's results, if those come whenever its left rows do, and the left times are no older than the results before. Other such joins would need a result of another second, and stay refused.

**Test.** `SequenceQueriesTest.anAsOfJoinLooksAheadToTheEndOfASlidingWindow` and the next, against DuckDB.

**Cost.** None. As in 0.5, a row at the very start of a second gets that second's result under `<=`, and not the one that ended there.
