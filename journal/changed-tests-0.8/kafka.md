# Tests that changed with the agent's covering of time

| Test | Change | Reason |
| --- | --- | --- |
| `OwnTimesTest.whoeverCompletesAParcelEachRowCountsOnce` | Moved to `ParcelWriterTest`. It also draws the batch that ends a run. Its rows have no key. | `StreamWriter` packs no parcels now. |
| `MockSite` | A 409 gives the end of the source's newest batch, where `OwnTimesTest` gave the greatest number. | A real site does that, and the verdict on a parcel now depends on it. |
| `KafkaInputTest` | An ousted agent must say that another has taken over. A 409 was allowed too. | It can no longer send a batch that overlaps. |
| `ClientTest.alsoIfASavedBatchIsBackInTheSpool` | No longer expected to fail. It tries up to five fresh spools, as the test before it tries 30. | The writer waits only 2 s for the site's answer, which a busy machine can miss. Without the fix, every try fails. |
