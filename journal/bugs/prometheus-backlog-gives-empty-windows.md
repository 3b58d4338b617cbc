# Windows that waited for Prometheus's backlog came empty

**Found by** an independent tester (a model). After a pause of 20 s at 1,000 samples a second, about 20 windows came empty, with no source missing.

**Cause.** The agent took 500 ms of silence for the backlog's end. Prometheus sends what its queue holds, and then backs off for up to 5 s before it reads on.

**Fix.** Samples that stop over 2.5 s behind the clock are [awaited for 6 s](../covering-read-time.md). If no more come, the windows have waited that much longer.

**Test.** `CatchUpTest.aBacklogMayPauseWhileItsSenderBacksOff`.
