# `ok-to-stop` let the last copy of a suspended site's batches go

**Found by.** An independent tester (a model).

**How it showed.** With both of a site's own nodes down, a swap of the lender's disk lost acknowledged batches.

**Cause.** As in [ok-to-stop-takes-an-outage-for-a-retirement](ok-to-stop-takes-an-outage-for-a-retirement.md).

**Fix.** The same.

**Test.** `RetiredSiteTest.itsNeighboursCanBeRestartedAndReplaced`.

**Cost.** None.
