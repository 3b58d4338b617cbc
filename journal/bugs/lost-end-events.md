# `/v1/windows` sent only the first `end` when no query could be served

**Found by** an independent tester of the gateway and the console (a model). A client of two expired queries learnt of only one.

**Cause.** The first `end` found no subscription open and ended the reply, which dropped what was written later.

**Fix.** All the `end` events are written before the reply may end.

**Test.** `EventStreamTest.eachQueryGetsItsEndThoughNoneCanBeServed`.

**Cost.** None.

**Rerun.** In the tester's script each query got its `end`.
