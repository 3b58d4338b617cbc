# A long outage left a hole in kept results

**Found by** an independent tester (a model), on real processes.

**How it showed.** The ingesting site was down for longer than the cluster's retention. The last seven windows before that were gone afterwards.

**Cause.** History saves in steps, so a stalled query's last windows stayed unsaved. They expired when the backlog came.

**Fix.** A console node keeps a query's results until its history has them, and an ended version stays in the catalog until then. See [the inventory](../inventory.md).

**Test.** `HeldResultsTest` and `KeepingTest.resultsAreHeldFromTheFirstWindowThatIsInNoFile`.

**Cost.** Results can outstay the cluster's retention.
