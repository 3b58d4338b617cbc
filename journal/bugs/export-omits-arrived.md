# A sealed export gave a late batch without `arrived`

- **Found by:** An independent tester (a model).
- **How it showed:** The same export had it two seconds later.
- **Cause:** `sealed=true` looked only at the range's own windows.
- **Fix:** A window whose late rows are named in an open one does not pass for sealed.
- **Test:** `OverlapTest.aWindowIsNotExportedAsSealedWhileItsLateRowsHaveYetToArrive`.
- **Cost:** An export of old windows compares the open ones with a peer too. With `sealed=true` it gets 503 while a backlog is being sent into its range.
