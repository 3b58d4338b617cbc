# A one-off counted twice if one of its nodes heard of the upgrade late

**Found by** us, from reading, as a fault of [our fix for reordered one-offs](one-off-reordered-counts-twice.md). It has been shown only in the ingest tests' simulated site.

**Cause.** From the upgrade's window on, a one-off's rows are sorted, which changes its identity. A node that is cut off for over 20 s as the upgrade ends goes on saving them as sent.
The same request, sent again once the node has heard, was another batch. So it was the other way round, at a node that had yet to hear.

**Fix.** In a cluster that has run 0.3, the parser works out both digests. The one that it doesn't choose goes with the batch as an *alias*, also through a forwarder. A member that holds a batch under the alias gives that one's receipt.

**What I dropped.** Comparing the rows of one-offs with the same span can't work for requests with a key, whose ids differ too. Having a node refuse one-offs while it might be missing the news would refuse them at every site that is cut off during an upgrade.
Asking a peer before each lookup would cost such clusters a round trip for good, and one-offs would fail where plain batches don't.

**Test.** `OneOffTest.aOneOffCountsOnceThoughOneOfItsNodesHeardOfTheUpgradeLate`, in both orders, with and without a key, at members and at forwarders.

**Cost.** One more digest for each one-off with times, only in clusters that were upgraded. A forwarded one takes 17 more bytes, which 0.3 passes over.

**Left.** Two members can each take one form before either has the other's copy: `OpenBugsTest.aOneOffCountsOnceIfItIsSentAtOnceToANodeThatHasHeardOfTheUpgradeAndOneThatHasNot`.
Settling that takes a dispute between two one-offs, and so an alias that is stored. A request that a late node saved is known only in the order in which it was sent, like one that 0.3 saved.
