# One JSON number with a huge exponent ended the agent

**Found by** an independent tester of the clients and connectors (a model). After `12e45678901234` on a pipe, 1 of 11 good rows was saved, and the exit status was 1.

**Cause.** The JSON parser throws an unchecked exception for it.

**Fix.** It is a bad line like any other. `"ts": 1e999999999` was written out in digits before it was refused, and no longer is. An unexpected exception now exits 2, since 1 means that the agent went on.

**Test.** A case in `FeedsTest.aGarbledLineCostsOnlyItself` and two in `AgentTest` failed before the fix.

**Cost.** None.

**Rerun.** The tester's script had all 11 good rows saved.
