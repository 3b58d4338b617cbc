# A restarted agent gave up on a sender that it had turned away itself

**Found by** an independent tester (a model). In about two restarts of five, every held window came empty, with no source missing.

**Cause.** A new run waits 6 s for all senders, so an early one gets 503 and backs off for 5 s. The agent counted that wait among the 8 s in which samples must gain on the clock.

**Fix.** Those 8 s begin after the first wait.

**Test.** `CatchUpTest.aNewRunStillAwaitsTheSenderThatItsFirstWaitTurnedAway`.
