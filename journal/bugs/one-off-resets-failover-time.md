# A one-off under a probe's name took away its declared failover time

**Found by** an independent tester of ingest (a model), as a suspicion from reading. In a test, a probe and its node died together, and their window waited 10 s instead of one.

**Cause.** `RequestWitness` took the request for the probe's own, which declared nothing. It looked for one-offs by the empty name that they have only in the log.

**Fix.** It asks the batch.

**Test.** `OneOffTest.aOneOffUnderAProbesNameLeavesItsFailoverTimeAlone` failed before the fix. My first form of it passed, since its probe had not used the dead node.

**Cost.** None.
