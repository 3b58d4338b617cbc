# `leave_out_after` never left out a trio that had stopped

**Found by** an independent tester (a model), on real processes. One member froze and another restarted. The query had given no window after 75 s.

**Cause.** The third reported the last rule that it had waited under, although it had stopped looking.

**Fix.** A member reports a lease only if it has seen it running out within the last second, and its own time counts. See [closing by contract](../closing-by-contract.md).

**Test.** `ClosingContractTest.norIsThatOfATrioWhichHasStopped`, and [the script](../../checks/regressions/sites/stuck-trio-is-never-left-out.py).
