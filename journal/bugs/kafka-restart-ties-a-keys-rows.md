# A restart in a backlog let an announcement outlive its withdrawal

**Found by** an independent tester (a model). Both had the same whole second, and got the same millisecond.

**Cause.** Only the agent's memory told rows of one time apart.

**Fix.** `LATEST` goes by [the row's own time and its place in the input](../input-order.md), which are saved with it. The memory of keys is gone.

**Test.** `InputOrderTest` in `sql`, and `OwnTimesTest.eachRowIsSavedWithItsOwnTimeAndItsPlaceThroughARestart`.
