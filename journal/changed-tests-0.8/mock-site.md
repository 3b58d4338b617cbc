# Tests that took a hedge for a second batch

| Test | Change | Reason |
| --- | --- | --- |
| `ParcelWriterTest`, and one count in `OwnTimesTest` | They count each batch once by its digest, as a real site and `MockSite.rows` do. | On a starved machine the first counted 340 rows for 300. A sender with one address hedges a batch whose answer takes over 100 ms. Delaying one answer by 300 ms failed 3 of 4 runs, and none with the change. The same rows in another batch still count twice. |
