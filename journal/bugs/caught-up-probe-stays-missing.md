# A query with lateness missed a source whose batches it had

**Found by** an independent tester (a model), on real processes. The window counted the probe's one late row, and still said `missing_sources: 1`.

**Cause.** An empty late batch got no notice, so it never arrived.

**Fix.** It gets one if the seal of one of its windows names its source. That is a few batches for each lapse, and not a whole backlog. Queries and tables are given no empty arrival. See [closing by contract](../closing-by-contract.md).

**Test.** `ClosingContractTest.aSourceWhoseEmptyBatchesArriveInTimeIsNotMissingFromAWindowThatWaits`, and [the script](../../checks/regressions/late-rows/caught-up-probe-stays-missing.py).
