# A trio's share of over 128 MiB lost the table

**Found by** an independent tester of replicas (a model), as a lead from reading, and shown in the simulator.

**How it showed.** A query whose table had no live key at all stopped with `state-lost: its table can't be kept at s0, since the rows to sort would take over 128 MiB`. A stop for that reason deletes the table.

**Cause.** A compaction ran under the fixed limits of the first query that read the table. A share has deleted keys too, and may also serve a protected query. Only small heaps were safe, since they end a compaction earlier.

**Fix.** Only its room in the heap bounds a compaction. If that is short it waits, and loses nothing.

**Test.** `TableCustodyTest.deletedKeysThatPassTheFixedLimitAtATrioCostNoTable`, which failed before the fix.

**Cost.** None known. The query's own stages keep their limits.
