# Tests that took a hedge for a second batch

| Test | Change | Reason |
| --- | --- | --- |
| `ParcelWriterTest`, and one count in `OwnTimesTest` | They count each batch once by its digest, as a real site and `MockSite.rows` do. | On a starved machine the first counted 340 rows for 300. A sender with one address hedges a batch whose answer takes over 100 ms. Delaying one answer by 300 ms failed 3 of 4 runs, and none with the change. The same rows in another batch still count twice. |

# A script that took a held window for a wrong one

`connectors/pushed-rows-count-once` required every sample of 10 to 12 s ago to be late. It failed twice on a starved machine, where the agent took over 5 s to restart. The site was still holding those samples' windows, so they counted there, as they should.
It now requires such a sample to be late, or stamped at most 5 s after its own time. One that was moved to the present still fails. With a pause of 7 s before each restart, the old script found 960 such samples and failed, and the new one found 960, all at their own times. In a starved run 894 were moved by up to 4,952 ms, which the manual now says.
