# Beside one fast clock, `ok-to-stop` refused the other nodes

**Found by** an independent tester (a model), on real processes.

**How it showed.** Every query was live, yet each node with a twin on the fast one "has no other replica that has caught up".

**Cause.** A replica judges by its own clock whether it is overdue.

**Fix.** For a node that it knows to be fast, the placer compares the replica's last window with the cluster's time. Replicas keep their own clocks, so the live path is unchanged.

**Test.** `StopCheckTest.aTwinWithAFastClockCountsAsCaughtUp`.

**Cost.** None.
