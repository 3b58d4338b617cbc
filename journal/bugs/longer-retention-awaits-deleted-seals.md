# A longer retention made a member count on seals that it had deleted

**Found by** an independent tester of this round's fixes (a model), as a suspicion from reading. A unit test showed the floor going back by 201 windows. I did not show a request that waited for it.

**Cause.** `Ledger.storedFrom` followed the present retention, so lengthening that moved it back below what had gone. A dispute or a request with a key would wait for such a seal.

**Fix.** The trimmed part of the margin never grows again.

**Test.** `LedgerTest` failed before the fix.

**Cost.** None.

**Left.** The floor is not on disk, so a restart within that time moves it back, until the oldest kept window has moved on by five minutes. Only a log that was held back beyond its retention has such a floor.

**Exports after a restart.** The floor is not on disk, so we suspected that a restart could let an export answer without deleted batches. It doesn't: exports go by the oldest kept window, which is on disk.
`RoomTest.aRestartAfterALongerRetentionExportsNothingShort` checks that after a loss of power at all three members.
