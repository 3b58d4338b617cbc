# Abandoned `explain` requests kept the placer busy long afterwards

**Found by** an independent tester of the clients (a model), on real processes. A `read` token sent about 12,000 in 10 s, and an admin's got no reply 40 s later.

**Cause.** Each request for a running query handed a comparison of all queries to a worker, with no bound.

**Fix.** Eight may be under way at a node, and the rest get 429. They don't share the scripts' queue, where readers could have crowded out changes.

**Test.** `OperationsTest.aFloodOfExplanationsIsRefusedAndLeavesNoBacklog`, which failed before.

**Cost.** A client that asks for more than eight at once must retry.

**The tester's script** was run once after the fix, on real processes, and passed.
