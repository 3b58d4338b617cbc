# An agent's old rows ended the wait for an outage

**Found by** an independent tester (a model), on real processes. Six of seven sources were cut off, and 34 windows were shown without them.

**Cause.** Each cut of late rows has a carrier with a new name. Each was awaited, finished, and then counted as a source that could reach the site.

**Fix.** A carrier is no source. Nor do short jobs that begin and end during an outage count against it. See [closing by contract](../closing-by-contract.md).

**Test.** `ClosingContractTest.neitherCarriersNorShortJobsEndAnOutage`, and [the script](../../checks/regressions/late-rows/late-rows-end-an-outage.py).
