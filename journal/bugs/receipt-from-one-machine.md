# Two nodes of one machine gave receipts

- **Found by:** An independent tester (a model).
- **How it showed:** With the site's other machine down, ten of ten batches got 200, and `status` had never warned.
- **Cause:** `Receipts` and `Intake` counted nodes.
- **Fix:** A receipt needs a copy on another machine. See [two-machines](../two-machines.md). `trio-shares-machine` shows for every such trio.
- **Test:** `MachinesTest.oneMachineGivesNoReceiptThoughTwoMembersRunOnIt`.
- **Cost:** A trio on two machines stops with either, and one on a single machine of a larger cluster saves nothing. Each message between members has 8 more bytes, and the catalog a new section.
