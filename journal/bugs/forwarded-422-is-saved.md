# A forwarded batch got 422, and was then saved and counted

**Found by** an independent tester of ingest (a model). At a site with two trios, a probe with a fast clock got 422 for 28 batches while one member was paused. Ten of them counted.

**Cause.** The forwarder went on to a second member after 150 ms of silence, and passed on its refusal as final. The first woke, found the batch within 10 s of the clock by then, and saved it.

**Fix.** Once a batch has gone to more than one member, `Forwarding` turns that refusal into 503. A 409 stays final, since the rival has its receipt.

**Test.** `MembershipTest.aForwardedBatchIsRefusedForGoodOnlyIfNoMemberCanStillSaveIt`.

**Cost.** While a member is silent, such a sender may need one more try to get its 422.

**Left.** A sender that itself hedges to two nodes can still get 422 from one, and a receipt from the other.

**Rerun** of the case that showed it, once, on real processes: nothing that got 422 was saved.
