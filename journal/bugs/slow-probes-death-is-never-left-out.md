# `leave_out_after` did nothing when a site's slow probe died

**Found by** an independent tester (a model), on real processes. The query had given no window after 60 s.

**Cause.** One measure of an outage made the site wait, and another named the wait. The second ignored slow sources, so the site reported a lease.

**Fix.** Both go by `Availability.isInOutage`. See [closing by contract](../closing-by-contract.md).

**Test.** `ClosingContractTest.theWaitForASitesOnlySourceIsNotReportedAsALease`, and [the script](../../checks/regressions/sites/slow-probes-death-is-never-left-out.py).
