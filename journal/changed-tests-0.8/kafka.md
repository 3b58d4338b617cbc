# Tests that changed with the agent's covering of time

| Test | Change | Reason |
| --- | --- | --- |
| `OwnTimesTest.whoeverCompletesAParcelEachRowCountsOnce` | Moved to `ParcelWriterTest`. It also draws the batch that ends a run. Its rows have no key. | `StreamWriter` packs no parcels now. |
| `MockSite` | A 409 gives the end of the source's newest batch, where `OwnTimesTest` gave the greatest number. | A real site does that, and the verdict on a parcel now depends on it. |
| `KafkaInputTest` | An ousted agent must say that another has taken over. A 409 was allowed too. | It can no longer send a batch that overlaps. |
| `ClientTest.alsoIfASavedBatchIsBackInTheSpool` | No longer expected to fail. It tries up to five fresh spools, as the test before it tries 30. | The writer waits only 2 s for the site's answer, which a busy machine can miss. Without the fix, every try fails. |
| `PushedRequestsTest` | Its mock node marks a 409 as its trio's verdict. | A real node does. Without the mark, `aRequestIsStillKnownAfterAnAddressHasChangedInAnOutage` hung in 1 of 22 runs, when its kill fell just after a batch was saved: the next run got 409 from one of two nodes, and waited for the dead one. |
| `KafkaInputTest` | Each wait fails after two minutes. | A hang took the class's 15 minutes, and named no step. |
| The agent's tests | Each class has its own JVM. | `LiveSocketTest` failed if `PushedRequestsTest` had run before it in the same one. |
