# A replacement beside a late reader of the same new table ended every placer

**Found by** an independent tester (a model), on real processes.

**How it showed.** Each placer exited on a `ClassCastException`, in a cluster younger than the lateness.

**Cause.** The late reader began the table before the cluster had formed. For the other query that input counted as expired, and the obstacle was cast to a start.

**Fix.** Input from before the cluster is kept for as long as its first window is. A script's replacements are also rehearsed as it is sent, so an obstacle gets 409 at once.

**Test.** `ScriptsTest.aReplacementSharesATableThatALateReaderBeganBeforeTheCluster`.

**Cost.** None.
