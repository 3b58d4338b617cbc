# Five stalled uploads shut the agent to all senders

**Found by** an independent tester (a model). A sound sender got only 503 for 29 s.

**Cause.** Each upload reserved 24 MiB of 128 before its first byte.

**Fix.** An upload takes room only for what has arrived. When none is left, those that have been silent for a second are ended.

**Test.** `PushedRequestsTest.sendersThatStallHoldUpNoOther`.
