# A sealed export gave a batch that was late for one window without `arrived`

- **Found by:** `checks/campaigns/drawn-faults.py`, in 4 of 640 exports with seed 4.
- **How it showed:** A line had `late_windows` and no `arrived`, which a later export had.
- **Cause:** [The first fix](export-omits-arrived.md) waits for the notices that exist when an export begins, and leaves out late batches that have none. But a batch that counts in a later window can't be left out. It has no notice for a moment after it is stored, and for longer if its member fails. The campaign had not kept its four lines, so we found this by reading.
- **Fix:** The export has that notice written, and waits up to 2 s for it. The gateway fails a sealed export rather than give any such line.
- **Test:** `OverlapTest.aSealedExportSaysWhenTheLateRowsOfABatchWithNoReceiptArrived`, `SendersTest.aSealedExportGivesNoLateRowsThatHaveYetToArrive`, and `saving/half-late-batch-lacks-arrived`, which showed it with no fault.
- **Cost:** Such an export takes up to a second more for each of these batches. Their late rows now reach tables and waiting queries once they are exported, even if their source never sends them again.
