# Replacing disks one at a time lost the table of a query that waited

**Found by** an independent tester (a model), on real processes.

**How it showed.** The baseline was on two disks, then one, then none, and the query stopped with `state-lost`.

**Cause.** A holder didn't fetch a checkpoint of a partition that it ran. Its replica would write the next one, but not while the query waited.

**Fix.** A holder fetches whatever it lacks, through its replica's files if it has one.

**Test.** `WaitingTableTest`.

**Cost.** A replica on an empty disk may fetch its state twice.
