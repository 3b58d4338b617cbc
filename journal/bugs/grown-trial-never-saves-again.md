# A cluster that grew from one machine never moved its seats

- **Found by:** An independent tester (a model).
- **How it showed:** Nodes on other machines were added and listed. Every batch got 503 for good.
- **Cause:** A fault in the fix of [receipt-from-one-machine](receipt-from-one-machine.md). The trio refused its sources, so it did not seal, and a seat moved only while it did.
- **Fix:** A trio on one machine moves a seat at once.
- **Test:** `MachinesTest.aTrioOnOneMachineMovesToItsListThoughItCannotSeal`.
- **Cost:** Batches still get 503 from when a second machine joins until a seat is there.
