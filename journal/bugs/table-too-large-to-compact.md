# A table that is too large to compact keeps its log from expiring (open)

**Found by** our own [fix for tables that ended nodes](table-of-new-keys-ends-nodes.md), which made a compaction wait for room. Shown in the simulator, with heaps of 4 MiB.

**How it shows.** The query runs, since its keys are all deleted, and the catalog lets the input go. The trio keeps its log all the same, and logs that the table waits for room in the heap. Nothing is lost, but the disks fill unless the nodes get a larger heap.

**Cause.** A share is stored and sent in eight parts. Each is one array, and is decoded whole to merge the changes into it.

**Why it is open.** We tried no fix in code. These are the ways that we weighed:

- Merging a part as a stream would need about three times its encoded size, which we estimate at a quarter to a half of what it takes now. That only moves the limit.
- More parts, or checkpoints that hold only changes, would remove it. Both change the stored format, and more parts also what members of different releases send each other.
- Giving the table up when the disks fill would turn a wait into a loss.

**Test.** `OpenResultsBugsTest.aTableThatOutgrowsTheHeapLetsTheLogExpire`, expected to fail.
