# A site that moved whole stopped the trios in which it had two seats

**Found by** an independent tester (a model). After all three nodes were copied to new volumes, a small neighbour and the tables waited for `stop-waiting`. 0.5 went on.

**Cause.** [Our fix for two old disks](known-n1-two-old-disks.md) took every copied log for old, unless all three were copies.

**Fix.** A copy [is current](../copied-logs.md#a-copy-that-is-current) if its node was stopped, and a peer that has been up since has met no later run of it.

**Test.** `RestoredFilesTest.soDoTwoMembersThatWereStopped`, `CopyModel`, and the script. `butNotIfTheyHaveRunSince` guards the earlier fix.

**Cost.** SIGTERM takes one sync longer, and at most a second. Nodes that were killed before the move still wait, and so do those whose third member restarts.
