# One broken trio made `ok-to-stop` and `nodes replace` refuse for its members' other trios

**Found by** an independent tester of repairs (a model), on real processes. Two retired sites were off, and `ok-to-stop` said that a node which had lent them seats was still merging the batches of its own site.

**Cause.** A node reported one flag for all its trios. By reading, that also kept a dead member's seat from going to a spare.

**Fix.** A node that is not settled lists the trios that are, at the end of its report, where a placer of 0.3 doesn't look. A node of 0.3 lists none, as before. Copying any table still unsettles all of a node's trios.

**Test.** `DrainedSitesTest.aTrioThatCannotMergeDoesNotUnsettleItsMembersOtherTrios`, which failed before.

**Cost.** One byte in each report.
