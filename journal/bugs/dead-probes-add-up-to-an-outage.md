# Probes that had died one at a time added up to an outage

**Found by** an independent tester of clients' histories (a model), as a lead, and by two simulator seeds (51001836 and 51001861, with `--sites 2 --storms 1 --storm-seconds 15`).

**Cause.** A dead probe stays awaited until the windows reach it, and meanwhile counted in every test for "half of the sources".
- While a site caught up on a backlog, three of six probes died 12 s apart. That was an outage, and held results for 5 minutes.
- In the seeds, one of four probes had been dead for seconds, and another was 130 ms overdue because a member had failed. Together they were half, briefly held up. Each such moment
  stopped the dead probe's clock, and the window waited 3.3 s for 3.

**Fix.**
- A source that has been idle for `failover_grace`, in time that counts and with no outage in sight, is left out of the counts until it is seen again. The sources with the longest batches must have been due by then too.
- A source that was a second overdue when requests were still coming is left out of the test for a brief cut.

**What failed.** At first, doubtful moments counted towards the `failover_grace`, as they do for giving up. Sources that send every four minutes were then all left out, and `ClosingTest` saw their outage end after 10 s.

**Tests.** In `DeadProbesTest`, `probesThatDieOneAtATimeWhileTheSiteCatchesUpAreNoOutage` and `oneProbesBriefDelaysDoNotProlongTheWaitForADeadOne` failed before. The other two guard against late rows.
Both seeds pass with this change.

**Left.** The tester's own case stays: two of four probes died 1.3 s apart, around a freeze. The first may then be alive and waiting for a frozen member when a cut takes both,
which is `aProbeThatMayStillBeFailingOverCountsTowardsOne`. The nodes [can't tell those apart](known-k19-half-of-the-probes.md).

**Cost.** It [made a missed outage worse](outage-in-catch-up-is-missed.md), which is fixed.
