# A routing agent that had lost its site ignored SIGTERM

**Found by** an independent tester (a model). It still ran 90 s later.

**Cause.** Its reader waited for room in the spool in the middle of a change, and withdrawing the routes waited for that change.

**Fix.** A signal first ends the wait, so the change goes into the spool whole.

**Test.** `AgentProcessTest.aSignalEndsAnAgentWhoseReaderWaitsForItsSite`.
