# `stop-waiting --force` at an empty disk changed windows

- **Found by:** An independent tester (a model).
- **How it showed:** Two members sealed windows again without batches that the third still had.
- **Cause:** The member knew that its disk was blank, and did without its peer all the same.
- **Fix:** It refuses. Going on from one disk after two are lost can still change windows, which `LastResortsTest` shows.
- **Test:** `LostDisksTest.aMemberOnAnEmptyDiskCannotBeToldToStopWaitingForTheOneWithItsBatches`.
- **Cost:** The operator has to start or replace the dead member.
