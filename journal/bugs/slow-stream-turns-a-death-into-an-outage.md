# Beside a slow stream, one death held results for minutes

**Found by** an independent tester (a model), on real processes. Eight sources sent every 5 s, within their grace of 8 s. One other probe died, and its window had not come after 54 s.

**Cause.** Every source was overdue after a second, so the sound ones made a lasting outage.

**Fix.** A source whose grace is over a second is not silent until that has passed. See [closing by contract](../closing-by-contract.md).

**Test.** `ClosingContractTest.sourcesThatUseALongGraceAreNoOutage`, and [the script](../../checks/regressions/late-rows/slow-stream-turns-a-death-into-an-outage.py).
