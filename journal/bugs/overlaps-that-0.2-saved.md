# Overlapping batches that release 0.2 saved both count (open, with no fix possible)

**Found by** us, when 0.3 began to settle overlaps. Release 0.2 could store two different batches of one source for the same time at two members, and acknowledge both.

**Why it stays.** There are two cases, and in each the only change is to drop one of the pair.

- The window was sealed by 0.2. Its results were given with both batches, and a replay must give the same. Dropping one would change a result.
- It was still open at the upgrade. 0.2 wrote nothing when it gave a receipt, so the logs are the same whether the first batch has one, the second, or both. Any choice would lose an acknowledged batch in one of those histories.

So both are kept, and the node logs that. No such pair can arise since 0.3, and the last ones go with the retention time.

**Test.** Ingest's `OpenBugsTest.onlyOneOfTwoOverlappingBatchesThatRelease02SavedCounts` starts a trio on logs with such a pair, and is expected to fail.
