# A restarted probe was given up on, and not counted

**Found by** an independent tester (a model), on real processes. It sent its last batch, began again in the same second, and stalled. Its rows were late, and `missing_sources` was 0.

**Cause.** A last batch covered all later time, in the seal and in the gaps that history keeps.

**Fix.** It covers only the time up to the next run. See [closing by contract](../closing-by-contract.md).

**Test.** `ClosingContractTest.aNewRunThatIsGivenUpOnInTheWindowOfItsLastBatchIsMissing`, and [the script](../../checks/regressions/late-rows/restarted-probe-is-not-counted-missing.py).
