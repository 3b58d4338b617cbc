# A restart during an outage put a withdrawal before its announcement

**Found by** an independent tester (a model). They were saved at +1,000 ms and +2,031 ms.

**Cause.** After a restart, the agent moved only the late rows of the 5 s before the last run's end, and empty batches had taken that end further.

**Fix.** `LATEST` goes by [the row's own time and its place in the input](../input-order.md), which are saved with it. The memory of keys is gone.

**Test.** `InputOrderTest` in `sql`, and `OwnTimesTest.eachRowIsSavedWithItsOwnTimeAndItsPlaceThroughARestart`.
