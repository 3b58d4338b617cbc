# Two volumes went back, and an acknowledged one-off vanished

- **Found by:** It was known from reading. An independent tester (a model) showed it on real processes.
- **How it showed:** Two members acknowledged a large one-off that the third had yet to get, and all three a small one. The two went back to snapshots. The export lacked 500 rows, and no node warned.
- **Cause:** A witness keeps one mark, which named one batch. The third member had that one, and so acquitted the trio.
- **Fix:** A mark also says [how far each disk was synced](../serials.md). Two members that start together on disks that are behind it stop the trio.
- **Test:** `SnapshotsTest.aMarkSpeaksForTheEarlierReceiptsToo`, `DrawnSnapshotsTest`, and `SerialModel` without `A_MARK_HAS_SERIALS`.
- **Cost:** Such a trio stops even if the third member happens to have everything. `stop-waiting` then loses nothing.
