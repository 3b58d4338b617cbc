# Disks that a burst had filled stayed full after their batches had expired

**Found by** an independent tester (a model), on real processes of 0.3. Three agents filled a trio's three small volumes, with a retention of 60 s.
450 s later the volumes were still full, and every batch got 503.

**Cause.** Deletion stopped 301 windows before the oldest kept one, so that a batch of five minutes would still find its seals. The oldest kept window can't pass the
first unsealed one, and that was waiting for sources whose batches were being refused. So a disk that held under five minutes could free nothing without a seal,
and seal nothing without room.

**Fix.**
- `Ledger.storedFrom` is now the one floor. What is five minutes past its retention time goes, except for 16 windows that a start reads, and the windows of any batch
  that reaches the oldest kept one. Sources are still awaited, so none is late.
- That isn't enough if those last windows fill the disk, or a query looks back further than it holds. So if the disks are still full five minutes later, with no window
  closed, the members release the site. This is the last resort because it makes the waiting rows late.
- Segments are limited to a sixteenth of the disk, as they were to a sixteenth of the size limit, since only whole ones go.
- The placer let go of input only in steps of up to five minutes, so a site that had stopped could keep the last step for ever. It now takes any gain once it has not moved for the time of two steps.

**What failed.** At first the floor also followed `retention_size`. That limit moves back whenever the log fits again, so the floor fell below seals that had gone, and
`RecoveryTest`'s warning for a log that is held back went missing. It now follows age alone.

**Tests.** `RoomTest.disksThatABurstHasFilledTakeBatchesAgainWithNoneLate` and `aBurstTooShortToExpireEndsWithItsWindowsGivenUp` failed before the fix (the second with a burst from
three probes, later changed to one source). `aLongBatchKeepsItsSealsWhileAQueryHoldsItsLastWindow` guards the floor. `PlacerTest.letsGoOfTheLastInputOfASiteThatHasStopped` covers the placer.

**Cost.** None in a site with room.

**The script** passes now: room was back after 336 s, and a batch got 200. A stricter copy, which demands that two members report full disks and that 8 MiB come free, passes too (348 s).
The guess that the original would wait in vain for volumes with no byte free was wrong. On its volumes of 24 MB the log's headroom is used up, probably by the up to 4 MB that a log allocates ahead.
