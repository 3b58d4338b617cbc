# One burst of input cost a stopped table its mend

**Found by** an independent tester of this round's fixes (a model), as a suspicion from reading. In the simulator, 30 MB of batches on disks with 1.2 GB free made every site let go of the input that a stopped query's table needed.

**Cause.** The placer let go once two members of a trio raised `ingest-disk-filling`, which is a forecast of six hours from the last ten minutes.

**Fix.** It lets go only when two members are full, or have that warning and under 1 GiB free.

**Test.** `TableCustodyTest.aStoppedTableKeepsItsInputThroughABurstThatLeavesTheDisksRoom` failed before the fix.

**Cost.** A log of over 16 GiB is full before that, by its headroom. Its trio then refuses batches until the placer has let go, which costs time and no rows.
