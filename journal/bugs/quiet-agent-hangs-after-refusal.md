# An agent with a quiet input neither exited nor spoke after a refusal

**Found by** an independent tester (a model). Its token had been revoked.

**Cause.** Only the next row threw the failure.

**Fix.** The input is read on a thread of its own, while the main one watches the writer.

**Test.** `AgentProcessTest.anAgentWithAQuietInputExitsOnceItsTokenIsRefused`.

**Cost.** None.
