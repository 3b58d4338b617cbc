# Reading a table that was larger than the heap ended the node

**Found by** trying our own lead on memory that nothing counts. We inserted 300 MB on heaps of 256 MiB, and one `GET` of the rows ended a node.

**Cause.** `WholeFetch` gathered all of a table's frames before anything looked at their size.

**Fix.** The frames are a [loan](../heap-shares.md#loans), of at most two fifths of the heap. A fetch that has no room ends with 503 and the reason. The first 4 MiB are always granted, so a full heap refuses no small table.

**Test.** `isolation/reading-a-large-table-ends-node`. Its first form, which only read the rows, failed before.

**Cost.** A table of over two fifths of the heap can't be read or backed up at that node, where a little more got through on an idle one.
