# New nodes formed a second cluster beside the running one

**Found by** an independent tester of the operator's tools (a model). A site grew from three nodes to seven, and the four new ones were started before `braid nodes add`. They formed a cluster of their own,
never joined the real one, and accepted a revoked token.

**Cause.** Running nodes dropped everything from names that they didn't list, the roll call too. The new nodes took silence for absence, and were most of their file.

**Fix.** The [inquiry that tells a removed node](removed-node-stays-ready.md) also tells a new one that its peer is in a cluster. One such answer stops the forming for a minute, and `/ready` says to run `braid nodes add`.
Unless every node has answered the roll call, forming waits about two seconds for such an answer.

**Test.** `IdentityTest.newNodesThatOutnumberTheRunningOnesWaitToBeAdded`. Without the fix, they formed a cluster.

**Cost.** A cluster with a node missing may form two seconds later.

**Left.** Running nodes of 0.3 don't answer, and nor can ones that are cut off from all the new nodes. In both cases `braid nodes add` must come first.

**Rerun** of the case that showed it, once, on real processes: the new nodes joined the running cluster.
