# A node's buffers added up to more than its heap

**Found by** reading, by a model. `checks/large-batches/full-heap.py` then showed it: all three nodes of a trio ran out of memory.

**Cause.** Each buffer had its own bound, and ingest's repeated for each shard. Queries could grow after a snapshot had borrowed their room. Half-read requests, large parses and arriving frames were counted nowhere.

**Fix.** [One table of shares](../heap-shares.md), from which all take their bounds. A stage whose arriving frames overfill the heap is paused.

**Tests.** `HeapTest`, `FullHeapTest`, `UncountedHeapTest`, `UnrulyClientsTest.aFullHeap…`, and `MemoryBudgetTest.queriesThatGrowAfterASnapshotHasBegunLeaveItItsRoom`.

**Cost.** On a nearly full heap, large batches get 429, exports and reads of tables are refused, and queries can pause before they hold half. A snapshot or compaction gets 61% of the heap less the queries' part, where it got 66%. Each buffer's change is an atomic addition.
