# A reader stayed with two nodes that were cut off, while others had its windows

**Found by** an independent tester of the clients (a model), as a lead. `WindowReader`, and so the sink, left a node only when the connection failed. Its two nodes are neighbours in the list, and so often at one site.

**Fix.** With more than two addresses, one of the two connections moves on after six statuses with no window. The other stays, so a stall of the whole cluster delays nothing when it ends.

**Test.** `ClientTest.aReaderLeavesNodesThatAnswerButStayStale`, which timed out before.

**Cost.** One new connection about every six seconds while a query is stale.
