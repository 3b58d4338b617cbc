# A node that had left a trio kept that trio's log for ever

**Found by** an independent tester of ingest (a model), as a suspicion from reading. The manual told operators to delete it by hand.

**Cause.** Only a member expired its log.

**Fix.** `FormerLogs` deletes such a log once all of it is past the retention time, and the catalog has let go of it too, so that a fast clock deletes nothing early. A start finds those of earlier runs.
Deleting at once would be simpler, but until the new member has its history this may be one of a batch's two copies.

**Test.** `MembershipTest.aNodeThatHasLeftATrioDeletesItsLogOnceThatHasExpired`, which was expected to fail. It now also restarts the node, and gives it its seat back.

**Cost.** A start reads the footers of such logs. They go whole, and don't count towards `retention_size` meanwhile.
