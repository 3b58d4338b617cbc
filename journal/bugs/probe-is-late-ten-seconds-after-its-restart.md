# A probe that restarted after a crash lost rows 8 s later

**Found by** an independent tester (a model), on real processes. It sent once a second, and every batch on time. When the wait for its gap ended, the newest window was sealed without it, and said that nobody was missing.

**Cause.** A source that was given up on stayed awaited only if its newest batch was within a grace of that very instant. Between two batches it isn't.

**Fix.** It stays awaited if any batch since that window has come promptly, from the first stretch after the gap. The drawn seeds then found a sibling: a restart whose first batch was held up got an `open_from` that nobody kept. An empty batch after a gap now begins a run, as a new source's does. See [closing by contract](../closing-by-contract.md).

**Test.** `ClosingContractTest.aSourceThatRestartsAfterACrashIsAwaitedFromItsNewRun` and `soIsOneThatWasGivenUpOnAndWhoseFirstBatchMeetsAFrozenMember`, and [the script](../../checks/regressions/late-rows/probe-is-late-ten-seconds-after-its-restart.py).
