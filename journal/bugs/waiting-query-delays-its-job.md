# A waiting query's catch-up made the live queries of its job late

**Found by** an independent tester (a model), on real processes. When a site returned after 90 s, the queries that had left it out took up to 16 s.

**Cause.** The backlog had the same priority on the workers. On links it went first, as the oldest.

**Fix.** Windows that are over 10 s old give way in both places. See [old pages](../old-pages.md).

**Test.** `CatchUpTest.aBacklogThatSomebodyWaitsForStillGoesAfterLiveFrames`, `WorkerTest.aProtectedQuerysOldWindowsGiveWayToLiveOnes`, and [the scenario](../../scenarios/waiting-query-delays-its-job.yaml).
