# A sealed export had a batch that got 409

- **Found by:** An independent tester (a model).
- **How it showed:** Two late rivals raced while their window was exported.
- **Cause:** Any stored batch of a sealed window passed for settled.
- **Fix:** A batch that counts in no window is exported only if a notice names it, as one does before any receipt.
- **Test:** `OverlapTest.noExportHasALateBatchThatGoesOnToLose`.
- **Cost:** None. A late batch with no rows has no notice, and can still be exported just before it loses.
