# A long stop left a hole in kept results

**Found by** an independent tester (a model), on real processes.

**How it showed.** A cluster that keeps a minute was stopped for 90 s. A query that keeps 30 days then lacked 43 windows at every node.

**Cause.** Results expired as the catch-up rushed on, whether or not history had saved them.

**Fix.** A console node keeps a query's results until its history has them, and an ended version stays in the catalog until then. See [the inventory](../inventory.md).

**Test.** `HeldResultsTest` and `KeepingTest.resultsAreHeldFromTheFirstWindowThatIsInNoFile`.

**Cost.** Results can outstay the cluster's retention.
