# A large session's withdrawals came before its announcements

**Found by** an independent tester (a model). 90,000 of 150,000 withdrawn routes stayed announced.

**Cause.** Announcements were moved to the present, and their late withdrawals were not. The agent repaired that only for the last 100,000 keys.

**Fix.** `LATEST` goes by [the row's own time and its place in the input](../input-order.md), which are saved with it. The memory of keys is gone.

**Test.** `InputOrderTest` in `sql`, and `OwnTimesTest.eachRowIsSavedWithItsOwnTimeAndItsPlaceThroughARestart`.
