# Two old disks passed for current ones (fixed in part)

**Found by** us, as what [the fix for two empty disks](one-site-forgets-its-seal-mark.md) had left. The loss has been shown only in the ingest tests' simulated site.

**How it showed.** Two members saved a batch while the third was away, and then started from yesterday's snapshots, or one from a snapshot and one empty. The trio sealed those windows again, without the batch.

**Cause.** A member on an old disk looked like one that had been away. We had a proof that no rule can tell them apart, but it covers only copies from after the third member left. A snapshot is usually older.

**Fix.** Every 10 s each member tells its peers how far it has closed windows on disk, and each notes the least of the three. No disk that was kept can be behind that mark, so one that is counts as blank, and two of them stop the trio with `ingest-history-lost`.
One number serves for both peers, so it needs no names, and outlives a replacement. An old disk also counts as [unfilled](backfill-lost-during-refill.md).

**Wrong turns.** I first meant to use the seals that a member reports as synced. But those include seals that it has skipped, so after a loss of power a sound disk could have passed for old, and one lost disk would have stopped the trio.
My first version took every old disk for unfilled. A volume that had failed to mount then came back and did not end the doubt, as a test showed. A disk that was in use until its peer's was replaced now does.

**Tests.** `LostDisksTest.disksFromBeforeTheThirdLeftNeverPassForAnEmptySecond` and `anOldSecondDiskLeavesTheDoubt`.

On real processes, `checks/regressions/saving/two-old-disks.py` passed once, in a cluster that was upgraded from 0.3, with one node going back to 0.3 on the way.

**Cost.** A small message and a record every 10 s, once all nodes are upgraded. Restoring two members' snapshots now needs an operator even if the third was current, as two empty disks do.

**Left.** Copies from under about 10 s before the third left, or later: `OpenBugsTest.twoOldDisksNeverPassForAnEmptySecond`. The proof holds for the later ones, and only the catalog's mark can show them. The same goes for three copies of one moment.
