# `ok-to-stop` took a site in an outage for a retired one

**Found by.** An independent tester (a model).

**How it showed.** It let a lender's disk go, with the last copy of a suspended site's raw rows.

**Cause.** Any site that was suspended and silent counted as retired.

**Fix.** Only `site remove` lifts the guards. The objection names that command.

**Test.** `RetiredSiteTest.itsNeighboursCanBeRestartedAndReplaced`.

**Cost.** The lenders of a suspended site that is down may not stop until it is back or removed, so going node by node waits for that too.
