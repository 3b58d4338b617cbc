# A table that was too large to compact kept its log from expiring

**Found by** our own [fix for tables that ended nodes](table-of-new-keys-ends-nodes.md), which made a compaction wait for room. Shown in the simulator.

**How it showed.** The query ran, since its keys were all deleted. The trio kept its log all the same, and logged that the table waited for room in the heap. Nothing was lost, but the disks would fill.

**Cause.** A share was stored and sent in eight parts, and each was decoded whole to merge the changes into it.

**Fix.** `PartMerger` halves a part for as long as it weighs over 4 MiB, so the room for a merge no longer grows with the table.

**Test.** `LastResortsTest.aTableThatOutgrowsTheHeapLetsTheLogExpire`. It went on failing after that fix, because its heap of 4 MiB was smaller than one part. It now has ten times the heap, and eight times the rows.

**Left.** A compaction waits while the heap has no room for [one window's changes](second-of-changes-blocks-a-table.md) and a part.
