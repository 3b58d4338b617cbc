# A restore in place hid behind a later segment

- **Found by:** An independent tester (a model).
- **How it showed:** The log had begun a segment since its backup. After the restore, an export lacked an acknowledged batch, and no node warned.
- **Cause:** The bookmark named only the newest segment, which the restore leaves whole.
- **Fix:** Each segment keeps its bookmark until it expires.
- **Test:** `RestoredFilesTest.soDoesARestoreInPlaceThatLeavesLaterSegments`.
- **Cost:** An empty file for each segment that was written while a member was away.
