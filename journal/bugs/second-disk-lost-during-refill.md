# A second disk was lost during a refill, and exports passed its rows off as an empty second

**Found by** us, from reading, while [fixing the case of two empty disks](one-site-forgets-its-seal-mark.md). It has been shown only in the ingest tests' simulated site, not on real processes.

**How it showed.** One member is away for 8 s, and the other two acknowledge a batch. One of those comes back on an empty disk and merges the live windows. Then the other loses its disk.
An export of the batch's window ended normally, with no batch.

**Cause.** An export compared its range with the peers and gave what the three held. All three agreed, and none had the batch. Queries read a window through its seal, so they wait instead.

**Fix.** An export now makes the queries' check for every sealed window of its range: the seal is here, with each batch that it names. If not, it asks the peers for 10 s, and then fails and names the window.
My first version failed at once, which on reading would also have failed exports that meet a damaged record that a peer can supply.
The rule doesn't depend on how the records were lost. Ranges beside the hole are exported as before.

**Test.** `LostDisksTest.anExportFailsIfASecondDiskIsLostBeforeTheFirstIsRefilled` gave 0 batches before the fix. My first version of it lost nothing, since the batch came through the first merge.
It now puts the batch in an earlier page than the live windows.

**Cost.** An export reads every seal of its range, also where its stream has no batch. I didn't measure that. A lost batch of another stream fails the export too, since a seal has only digests. No new message or record.

**What I dropped.** Stopping the trio, as for two empty disks. A member that is being refilled looks to its peers like one that has merely restarted, so that needs a mark on disk and a new field in the greeting.

**Left.** No seal names a late batch, so a backfill that only the two disks held still vanished unseen. [A later fix](backfill-lost-during-refill.md) added the mark above, and a warning.
