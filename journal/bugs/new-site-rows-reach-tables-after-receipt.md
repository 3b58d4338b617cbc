# A new site's rows reached tables long after their receipts

- **Found by:** An independent tester (a model).
- **How it showed:** A row arrived 41 windows after its receipt.
- **Cause:** Rows from before a trio's first window arrive in that one, and their receipts didn't wait for it.
- **Fix:** Such rows get 503 until the second before, and their receipts wait for the window.
- **Test:** `SavingTest.aNewTrioGivesNoReceiptBeforeTheWindowInWhichTheRowsArrive`.
- **Cost:** A new site's probes keep their rows for as long as the queries look back, two minutes at most.
