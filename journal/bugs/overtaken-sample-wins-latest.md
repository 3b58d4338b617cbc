# An older sample that came second became its series' newest

**Found by** an independent tester (a model). Two OTLP requests arrived in the other order.

**Cause.** Both were moved to the present, and their own times were not saved.

**Fix.** `LATEST` goes by [the row's own time and its place in the input](../input-order.md), which are saved with it. The memory of keys is gone.

**Test.** `InputOrderTest` in `sql`, and `OwnTimesTest.eachRowIsSavedWithItsOwnTimeAndItsPlaceThroughARestart`.
