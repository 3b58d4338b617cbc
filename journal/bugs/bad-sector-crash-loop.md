# One unreadable sector stopped a node after every start

**Found by** an independent tester of ingest (a model), on real processes of 0.3, with a preloaded library that failed the reads of one sector in an old segment.
The node exited about 3 s after each of three starts, when its background reader got there.

**Cause.** A failed read threw, and that is fatal. Only wrong bytes counted as damage.

**Fix.** After a failed read, `Sectors` goes on one sector at a time, and gives zeros for those that fail. The log, results, checkpoints and the catalog all have checksums, so each treats that
as the damage that it already mends. If neither end of a file of over 128 KiB can be read, the node still stops: the whole disk is probably out for a while, and a start
would cut off all that it took for damaged.

**Test.** `SectorsTest`. It came with the class, so it was never run against the old code, which threw at the first failed read. `RecoveryTest.damageIsFoundAndRepairedBeforeAnyoneAsks` covers the repair.

**Cost.** None.

**The script** passes now: the node runs, and exports all 100 batches.
