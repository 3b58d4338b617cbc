# Exporting a quiet stream took a member's whole loop

**Found by** an independent tester (a model), on real processes. With one member down, windows took up to 7.3 s.

**Cause.** The export read each page of the index on the loop. With no batch to read, it never reached the background's scheduler.

**Fix.** Pages are read on a worker, within the share of exports. See [old pages](../old-pages.md).

**Test.** `OldPagesTest.aLongRangeIsExported`, and [the script](../../checks/regressions/limits/export-of-a-quiet-stream-stops-a-member.py).
