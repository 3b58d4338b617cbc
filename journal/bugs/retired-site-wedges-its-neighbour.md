# Retiring a small site left its neighbour with no `ok-to-stop`, and a node that was never ready

**Found by** an independent tester of the operator's tools (a model), on real processes, with no fault. A site of two nodes had borrowed a third, and was suspended and switched off.

**Cause.** A suspended site's trio counted like any other. `ok-to-stop` and `nodes replace` waited for its dead members, and so did the lender's `/ready` after a restart. [Flags for all of a node's trios](one-trio-unsettles-the-others.md) spread that to the lender's mates.

**Fix.** A node is ready without the trios of suspended sites to which it only lends a seat. `ok-to-stop` doesn't wait for the nodes of a suspended site that is wholly off; if two lenders are left, the other must be settled and have fenced the third off.
`nodes replace --force` passes over a suspended site's trio. A trio that is merging no longer adds to the report's list of members that can't store, which the test showed to be the same mistake.

**Test.** `RetiredSiteTest.itsNeighboursCanBeRestartedAndReplaced`, for one and two lenders, which failed before.

**Cost.** Batches sent straight to the lenders, for a site that is suspended and off, are refused while one of them restarts.

**What is left.** After its restart, a sole lender shows `ingest-merging` for the retired trio.

**The tester's script** was run once after the fix, on real processes, and passed.
