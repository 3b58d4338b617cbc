# A region that was resumed late lost its table's rows

**Found by** the developers. A whole region was cut off, suspended, and resumed after the other sites' input had expired.

**Cause.** It could not give its last checkpoints, and let its own input go as soon as it heard of the catalog again.

**Fix.** It [keeps that input for its return](../one-table.md#a-regions-return).

**Test.** `TableCustodyTest.aRegionalTableHasItsRegionsEarlierRowsAfterALateResume`, and the script.

**Cost.** The region's disks hold its input for as long as it is suspended, while they have room.
