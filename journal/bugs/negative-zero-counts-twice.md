# A batch with a `-0.0` counted twice when two kinds of export were mixed

**Found by** an independent tester of this round's fixes (a model), by sending 43 odd values through both kinds of export. `braid run` counted the batch twice when given a node's own export and that of `braid export`.

**Cause.** `SiteExport` read numbers as `BigDecimal`, which has no negative zero, and named the batch from that.

**Fix.** It reads that one number as a double, so the file has the node's own value. The report proposed to treat both zeros alike in the batch's name. That would not have been enough:
`braid run` compares rows by their text, so the row with the zero would still have counted twice.

**Test.** `ExportCommandTest.aNegativeZeroStaysOneSoThatTheBatchIsKnownAgain`, which failed before.

**Cost.** None.

**Rerun.** The script holds.
