# A probe was given up on because it came back

**Found by** an independent tester (a model), on real processes. With a `failover_grace` of 2 minutes, the site waited through 40 s of silence, and gave up as the backlog began to come.

**Cause.** The silence was charged against a fixed 30 s.

**Fix.** The allowance is three leases, if that is more. See [closing by contract](../closing-by-contract.md).

**Test.** `ClosingContractTest.aSourcesAllowanceGrowsWithItsLease`, and [the script](../../checks/regressions/late-rows/long-failover-grace-gives-up-on-a-returning-probe.py).
