# A replacement put a split table into one slice, and waited ten minutes

**Found by** an independent tester of the operator's tools (a model), on real processes, with no fault.

**How it showed.** A table of 207 MiB ran on time in several slices. After `CREATE OR REPLACE` changed one constant, the next window came 644 s later.

**Cause.** A version inherited slices only from one with the same text. The replacement also counted as a new query, which is not split for memory in its first ten minutes, since it "never fitted".

**Fix.** A stage that takes over a table starts with as many slices as that had. A stopped version has no replicas, so its checkpoints tell the number. One whose table the trios keep has none either, so a stage that inherits such a table is split or moved like an old one.

**Tests.** `MendTest.aTableKeepsItsSlicesUnderANewText` and `aMendWhoseInheritedTableDoesNotFitIsSplitThoughItIsNew`, which failed before the fix.

**Cost.** A new text that can never fit may be split over more nodes, if the stage in question holds an inherited table.

**What remains.** The mend of a checkpointed table that is rebuilt from its input starts in one slice, unless an operator has asked for more.
