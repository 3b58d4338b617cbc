# A checkpointed table that was paused for memory stayed on its full nodes

**Found by** our own work on [paused slices](known-k13-protected-query-does-not-fit.md), which left tables out. Shown in the simulator.

**How it showed.** At the most slices allowed, both replicas of one slice were paused, and the query waited though other nodes had room. For an unprotected query such a pause becomes a stop.

**Cause.** A joiner could get a table only from a running twin, so such replicas were not moved.

**Fix.** They are moved like any other. The joiner of a paused query copies the checkpoint that the catalog names, as [a new slice](split-of-paused-table.md) does. The paused replica leaves only once that copy is on disk, or if all the table's input is still kept.

**Test.** `TableCustodyTest.aTableThatIsPausedAndCanBeSplitNoFurtherMovesToANodeWithRoom`, which failed before the fix.

**Cost.** If only one twin is paused, the other gives a snapshot, as for a repair. Nothing moves until every node is upgraded.
