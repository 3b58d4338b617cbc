# By default, one small volume deleted acknowledged batches long before their retention time

**Found by** an independent tester (a model), on real processes of 0.3. With a retention of 24 h and no `retention_size`, one member's log reached 70% of its volume.
Batches that were six minutes old got 410 there, and then at a peer with ample room, which takes on the oldest kept window at each new session.

**Cause.** The default size limit. It was designed and documented, and it was a mistake: a receipt should not depend on the size of one disk.

**Fix.** Only an operator's `retention_size` deletes early. A member refuses new batches once the free space is down to a sixteenth of its log. Seals, votes and a start's merge may use
that headroom, and so may the batches of a window that can't be sealed without this member.

A ceiling of 70% of the volume was considered, and dropped: a log that 0.3 had held at 70% would have refused batches from the moment of the upgrade.
A fixed share of free space would refuse the first batch on a large disk that is nearly full of other things. Free space is asked of the log's own directory, which may be a link to another volume.

**Test.** `RoomTest.aSmallDiskRefusesBatchesAndDeletesNone`, which failed before the fix. `RecoveryTest`'s test of the default limit now sets the same size as `retention_size`.

**Cost.** Availability. A site whose disks can't hold the retention time now stops taking batches until some expire, where it used to lose old ones. It warns six hours ahead.

**The script** passes now: the first batches were still kept after nine minutes.
