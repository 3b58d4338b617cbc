# A table that grew fast ran its trio's nodes out of memory

**Found by** going through what the memory budget doesn't count. The script feeds a protected query's `LATEST` table some megabytes of new keys a second, on heaps of 384 MB. Two of three nodes died soon after the first minute.

**Cause.** A compaction gathered a whole minute's changes in memory, and then merged them with the last checkpoint. No meter saw either step, and they went on while the query itself was paused.

**Fix.** A compaction borrows its room from the budget, as a snapshot does. If there is none, it is begun again ten seconds later, and the log is kept meanwhile.
A checkpoint is made early once its changes take a sixteenth of the heap, so that a burst doesn't make it wait.

**Tests.** The script failed before, and holds: no death after 409,000 keys. We did not run its control. `OverloadTest.aTableWhoseChangesOutgrowTheirRoomIsCheckpointedEarlyAndStaysRight` checks the rows that come from early checkpoints; it was written with the fix.

**Cost.** A table that grows fast is rewritten more often. One that outgrows the heap gets no more checkpoints, and its log can't expire until the nodes have more: in the script, checkpoints ceased after about half a minute.
The room is estimated on the safe side, so a very large table may now wait where it once got through by luck.

**Not tested.** A checkpointed table's snapshots, and the two windows that a stage may hold from each of its producers, are still outside the budget. We did not try to end a node with them.
