# One stream's long grace hid the others' outage

**Found by** an independent tester (a model), on real processes. Eight of nine sources were cut off for 15 s, and were given up on after 10.

**Cause.** An outage's thresholds came from the stream of whichever source had been awaited longest.

**Fix.** Each source is judged by its own stream, and those that are cut off are counted. See [closing by contract](../closing-by-contract.md).

**Test.** `ClosingContractTest.aLongGraceOfAnotherStreamHidesNoOutage`, and [the script](../../checks/regressions/late-rows/long-grace-of-one-stream-hides-an-outage.py).
