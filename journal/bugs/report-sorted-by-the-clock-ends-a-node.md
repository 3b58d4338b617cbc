# A node ends if a second passes while it sorts its replicas' reports

**Found by** an independent tester (a model), in a campaign with 30 queries whose sites came and went.

**Cause.** `ReplicaHost.reports` read the clock in every comparison. With 32 replicas or more, and a version that begins or ends in the next second, the keys changed in mid-sort, and the sort threw on the loop. The virtual clock stands still within a task, so no seed could show it.

**Fix.** The time is read once. I read the comparator of every other sort in the node's protocol modules. `CatalogDistributor.pushBySite` also sorted by something that the clock decides, whether a node is still heard, and now asks that first. It has no test of its own.

**Test.** `TickingClockTest` lets the second end after each number of readings in turn. It threw before.
