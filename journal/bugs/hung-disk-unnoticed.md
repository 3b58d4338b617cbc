# A member whose disk hung passed for sound

**Found by** an independent tester of ingest (a model), on real processes of 0.3, with a preloaded library that held every sync. After 60 s no node had a warning, `ok-to-stop` approved
stopping another member, and the site then saved nothing. The hung member blamed its peers in its refusals.

**Cause.** A member counted as storing if it was ready and not full. Nothing looked at how long a sync had run.

**Fix.** After 5 s in one sync, `Admission` treats the disk as it does a full one: the member refuses batches and copies, tells its peers, and merges what it missed once the sync ends.
It warns with `ingest-disk-stuck`. The time is counted in ticks, so a paused process doesn't blame its disk. [`ok-to-stop`](ok-to-stop-full-disk.md) goes by the same state.

**Test.** `RoomTest.aMemberWhoseDiskHangsStoresNothingAndSaysSo`, which failed before the fix.

**Cost.** A member whose syncs take over 5 s refuses batches for the rest of each.

**The script** passes now: `ok-to-stop` says no.
