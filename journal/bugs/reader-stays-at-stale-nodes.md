# A reader stayed with two nodes that were cut off, while others had its windows

**Found by** an independent tester of the clients (a model), as a lead. `WindowReader`, and so the sink, left a node only when the connection failed. Its two nodes are neighbours in the list, and so often at one site.

**Fix.** One connection moves on after six statuses with no window. A second one stays, so a stall of the whole cluster delays nothing when it ends.
We first did this only with more than two addresses. Another tester (a model) then showed a sink 40 s behind with one address, nginx's (`sink-behind-proxy-stays-with-stale-node`).

**Test.** `ClientTest.aReaderLeavesNodesThatAnswerButStayStale`, which timed out before.

**Cost.** One new connection about every six seconds while a query is stale.

**Rerun.** The script with nginx holds.
