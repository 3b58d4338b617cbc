# After `accept-loss`, a reader's table lost the sound sites' rows too

**Found by.** An independent tester (a model).

**How it showed.** The reader stopped with `state-lost`, and so did each mend.

**Cause.** Its input had skipped the lost windows, and a stage with a table took that for expired input.

**Fix.** The catalog [notes the gap](../gaps-in-results.md). Readers count those windows as empty, and say `partial`.

**Test.** `ReadersInputsTest.aLossThatIsAcceptedTakesOnlyThatSitesRowsFromAReader`.

**Cost.** A field in nodes' reports and in the catalog. The reader waits for every console node's word, and for one version of the catalog.
