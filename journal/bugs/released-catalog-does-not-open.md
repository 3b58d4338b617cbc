# Unreleased work could not open 0.5's catalog

**Found by** `ReleasedDataTest`, as soon as it was given the disks of 0.5. Every node with a `LATEST` table ended at its start.

**Cause.** `Baseline` had gained the list `rewinds` while 0.5 still counted as unreleased. The catalog is stored under its records' names, and a missing list is read as null.

**Fix.** A missing list of rewinds is empty. The two new flags of `Query` and `Lineage` read as false, which is how 0.5 behaved.

**Test.** `ReleasedDataTest`, with `a19d894f`. No released build had the bug.

**Cost.** None.
