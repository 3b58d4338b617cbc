# One long batch stopped a busy trio

**Found by** an independent tester (a model), on real processes. An agent woke from a pause of 200 s, and every window of the next minute was late.

**Cause.** Its batch touched 15 old pages of the index. Three were kept, so each look at the batch read them all again, on the loop.

**Fix.** A batch waits while workers make outlines of its pages, and those of the longest batch fit in memory. See [old pages](../old-pages.md).

**Test.** `OldPagesTest.aLongBatchAndItsResendsAreSaved` and `aLongBatchThatOverlapsItsSourceInEveryPageIsRefused`, and [the script](../../checks/regressions/limits/woken-agent-stalls-a-busy-trio.py).
