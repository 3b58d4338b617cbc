# A replacement asked for regional feeds, and got none and no word

**Found by** an independent tester of replicas (a model), as a lead from reading, and shown in the simulator.

**Cause.** A query with a checkpointed table can't have feeds, but only the declared plan was checked. A table that was checkpointed in the last version stays so once its input has expired, even if the new text would let trios keep it.

**Fix.** Such a replacement is refused, and says why.

**Test.** `TableIdentityTest.feedsAreRefusedToATableThatMustStayCheckpointed`, which got a 200 before the fix.

**Cost.** A script that 0.3 took without giving its feeds now needs the option taken out.
