# An export could begin a line that the heap had no room for

**Found by** reading our own change to [loans](../heap-shares.md#loans). It was not shown on real processes.

**Cause.** An export's line asks for a third of the heap at most, so that an idle node refuses none. The widest batches take far more than that of 256 MiB, and were begun beside queries all the same.

**Fix.** The whole line must also fit, with all that is counted, in nine tenths of the heap. Otherwise it waits for 20 s, and the export gets 503.
The first bound also kept room for what nothing counts, and so an idle node could not export its largest batch.

**Test.** `HeapTest.aLineThatIsLargerThanItsShare…` covers the bound from both sides, and fails with the first one. No test shows that the endpoint asks for it.

**Cost.** On a small heap beside large queries, an export of a very wide batch gets 503.
