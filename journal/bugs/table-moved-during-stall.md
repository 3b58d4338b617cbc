# A split during a stall lost the held windows

**Found by** an independent tester of replicas (a model). While one region held a query up, another region's checkpointed table was split. After the stall, consoles got `end` and 410 for windows that were seconds old.

**Cause.** New replicas took over once they had any checkpoint. Theirs were from after the stall began. The frames that were still owed, and the checkpoints that could compute them, were deleted with the old replicas.

**Fix.** One test, in `TableCustody`, now precedes every removal of a replica with unbounded history: splits, urgent splits, merges, drains, repairs and surplus final replicas.
Each replica that stays must have the checkpoints that a next version would go on from, at the window up to which two console nodes have this version's results on disk.
If the leaver is lost anyway, one is enough. If all of the version's input is still held, nothing waits. Nodes now report that window for each version, or one stuck query would have held up every other's repairs.

**Test.** `TableCustodyTest.aSplitDuringAStallElsewhereLeavesNoGap`, which ended in `window-gone` before.
The tester's script needs the split to finish during the stall, which it no longer does. A copy that needs it to begin there, and to finish afterwards, passes on real processes.
The simulator's `TableCheck` holds every catalog against the disks. With the new test switched off, it failed 2 of 24 seeds that all began with expired input; with it on, 40 such seeds passed.

**Cost.** Such a move takes one look-back longer, and waits for a stall to end. Meanwhile it takes up its zone's turn for splits. Reports have one more number for each version.
