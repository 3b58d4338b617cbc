# An exported answer doesn't say where it ends

**Found by** an independent tester (a model), in a browser.

In an outage the card said where the results end, and the exported count looked complete.

**Cause.** The export had only the rows.

**Fix.** An answer with remarks gets a last column for them, and a line of its own if it has no rows.

**Test.** `PageEvidenceTest.anAnswersExportSaysWhereItEnds`.
