# Backups of two stopped members passed for a move

- **Found by:** An independent tester (a model).
- **How it showed:** The trio was stopped and backed up. Two members went on after `stop-waiting`, and were then restored. Ten acknowledged batches were gone with no warning.
- **Cause:** [Our fix for moved sites](moved-site-stops-other-trios.md) assumed that only fencers start without the third member.
- **Fix:** The third vouches only for runs that its present process has met. So it no longer stores them.
- **Test:** `RestoredFilesTest.backupsOfTwoThatWereThenToldToGoOnAloneStopTheTrio`, and `CopyModel`.
- **Cost:** Two members that move while the third restarts wait for `stop-waiting`.
