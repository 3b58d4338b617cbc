# Two restored backups lost acknowledged batches with no warning (fixed for copies of files)

- **Found by:** It was a known issue. An independent tester (a model) showed it on real processes.
- **How it showed:** The third member died, the other two were copied, saved ten batches, and went back to the copies. The export answered 200 with none of them.
- **Cause:** The three logs had the very bytes that a power cut leaves.
- **Fix:** The log notes its segment's creation time, which no copy of the file shares. Two members on copies now stop with `ingest-history-lost`. If an operator goes on from the disk that is left, the seals of the windows in doubt name a missing source. See [what ingest can't tell apart](../open-in-ingest.md#lost-disks).
- **Test:** `RestoredFilesTest`. `CoincidingFaultsTest.twoOldDisks…` restores volumes, and is still expected to fail.
- **Cost:** Up to 15 more bytes in each note of progress, after those that 0.5 wrote. Moving just two members of a trio to new volumes at once now needs `stop-waiting`.
