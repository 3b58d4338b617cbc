# A backfill vanished unseen if a second disk was lost during a refill

**Found by** us, as what [the fix for on-time batches](second-disk-lost-during-refill.md) had left. It has been shown only in the ingest tests' simulated site.

**How it showed.** Two members acknowledge a late batch while the third is away. One comes back on an empty disk, and the other loses its disk before the first has its history.
The export of the batch's window ended normally, with no batch.

**Cause.** No seal names a late batch, and a member that is being refilled looked to its peers, and to itself after a restart, like one that has all its history.

**The batch can't be kept.** Both of its copies can go within a moment, before anybody could copy either. So the loss has to show.

**Fix.** Every note of progress in the log now says before which window this disk may lack batches, and members tell each other (`Refill`). A new disk is *filled* if the trio began with it, or once it has merged
the history of two filled ones; a standing fence excuses one of them. Two new disks therefore can't fill each other, and their marks are the lasting record of the doubt, with no agreement needed.
While two members may lack a window, no member exports it, and the two show `ingest-history-in-doubt`. A disk that comes back, expiry, or `stop-waiting --force` ends that.

`ingest-history-incomplete` now clears only when the mark is synced, and so is all that was fetched. It used to clear a moment before.
An unfilled member doesn't fence, since a fence would let it count itself as filled at its next start.

**What I dropped.** Stopping the trio, as for two empty disks. The live windows are safe here, so only old exports need to wait.

**Tests.** `LostDisksTest.aBackfillIsMissedIfASecondDiskIsLostBeforeTheFirstIsRefilled`, which was expected to fail, and two for the ways in which the doubt ends by itself.
The test for on-time batches now gives the operator's command before it asks for the ranges beside the hole.

**Cost.** A number at the end of two kinds of record, which 0.3 passes over, and a message that waits for the upgrade. After such a double loss all earlier exports need an operator, even if the third member had every batch.
