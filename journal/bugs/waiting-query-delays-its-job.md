# A waiting query's catch-up made the live queries of its job late

**Found by** an independent tester (a model), on real processes. When a site returned after 90 s, the queries that had left it out took up to 16 s.

**Cause.** The backlog had the same priority on the workers. On links it went first, as the oldest.

That was not all. Once the site counts again, all members read the same variant, whose run was still working through the backlog in order. No priority helps with that.

**Fix.** Windows that are over 10 s old give way in both places. See [old pages](../old-pages.md). And the placer takes the site back only when those variants have [caught up](../kept-inputs.md#the-return).

**Test.** `RoutineOutageTest.aLiveQueryDoesNotWaitBehindTheBacklogOfItsJobsWaitingMember`, `CatchUpTest.aBacklogThatSomebodyWaitsForStillGoesAfterLiveFrames`, `WorkerTest.aProtectedQuerysOldWindowsGiveWayToLiveOnes`, and [the scenario](../../scenarios/waiting-query-delays-its-job.yaml).
