# One bad row's time cost a one-off all its rows

**Found by** an independent tester of ingest (a model), as a suspicion from reading. A test showed 400 for a negative `ts`, and 422 for a row that was rejected anyway and had a far-off one.

**Cause.** A one-off's span was worked out from all its rows, before the bad ones were removed.

**Fix.** A time that no batch could span is a bad row, and the span is that of the good rows. The span is part of a one-off's identity, so one that begins before the upgrade's window keeps 0.3's, refusal and all.

**Test.** `OneOffTest.aBadRowsTimeCostsTheOthersNothing`; three of its five cases failed before the fix.

**Cost.** None.
