# One slow disk made sound probes late

**Found by** an independent tester (a model), on real processes. Probes that waited for each receipt were given up on after half a second, while one member's syncs took 0.8 s.

**Cause.** Their batches grew to 1.6 s, and two such batches passed for a habit, which had only a grace. The other two members didn't know that the requests were held.

**Fix.** That guess is gone. A member also tells its peers of each request that it holds while a window waits for the source. See [closing by contract](../closing-by-contract.md).

**Test.** `ClosingContractTest.aSlowDiskMakesNoSourceLateThatWaitsForEachReceipt`, and [the script](../../checks/regressions/late-rows/slow-disk-makes-probes-late.py).
