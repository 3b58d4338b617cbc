# Tests that changed with the input order and pushed requests

| Test | Change | Why |
| --- | --- | --- |
| `OwnTimesTest.aLateRowFollowsAMovedOneOfItsKeyAlsoInTheNextRun` | Replaced by `eachRowIsSavedWithItsOwnTimeAndItsPlaceThroughARestart` and `sql`'s `InputOrderTest` | It asserted the memory of keys, which is gone. The new ones check the order of every row, and what `LATEST` makes of it. |
| `RouteLogTest`, `FeedsTest.aReplayForgetsARouteOnlyOnceItsWithdrawalIsPlayed`, one call in `ClientTest` | Their calls have a further argument | A route and a row now have a time. Nothing that they assert has changed. |
| One call in `ParcelWriterTest` | A further argument | `Parcel.settle` takes the present time. |
| `benchmarks/collectors/push.py` | Each sender has its own series | Two that sent in one millisecond would now be repeats, and cost less. |
| `FeedsTest.aTracerouteGivesARowForEachPacketThatWasSent` | Its input has an empty entry too | It must give the same rows. |
| `PushedRequestsTest.soDoesARepeatWhoseFirstTryHadNoReceipt` | It has a second bad sample | That one is found only when it is packed, which a run after a kill must do again. |
