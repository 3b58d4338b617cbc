# `status` calls live queries stale, and blames a sound stage

**Found by** an independent tester (a model), on 465 machines.

While a site was out, `status` and `why-stale` said that a shared stage was 20 windows behind, and that nine queries were stale. All nine were live.

**Cause.** One member of their job waited for the site, so its replicas ran two variants. `Diagnosis` took a replica's first report, whichever query it was asked about.

**Fix.** A query's lag is that of the variants which its own epochs read, on the network page too.

**Test.** `RoutineOutageTest.statusDoesNotBlameALiveQueryForItsJobsWaitingMember`. The tester's scenario is `checks/audit/status-blames-live-queries.yaml`.
