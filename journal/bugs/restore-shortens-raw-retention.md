# A restore shortened a stream's retention, and so deleted its raw rows

**Found by** an independent tester (a model), on real processes.

**How it showed.** A retention went from 30 days to a minute, was backed up, and went back to 30 days. The restore set the minute again, and exited with 0. None of 100 rows was left.

**Cause.** The backup counted as the newer if the cluster's present options occurred anywhere in its past.

**Fix.** `StreamRestore` takes the backup's options only if the backup has been through all of the cluster's, in their order. Even then it shortens no retention. See [restores](../restores.md).

**Test.** `RestoreTest.anOptionThatWentBackToAnEarlierValueStays` and `newerOptionsAndColumnsAreRestoredButNoShorterRetention`.

**Cost.** After a total loss, a retention that was shortened since the cluster file was written must be shortened again. The answer names the stream.
