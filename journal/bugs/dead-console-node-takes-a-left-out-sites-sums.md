# With one of two console nodes dead, a left-out site lost all its sums since that death

**Found by.** An independent tester (a model).

**How it showed.** The table had three minutes of that site's rows, and none in the next window.

**Cause.** A baseline waited for the results to be on two console nodes, for up to the retention time. A version that leaves a site out starts from it.

**Fix.** It waits for the second copy for 30 s.

**Test.** `OwedRowsTest.aDeadConsoleNodeCostsALeftOutSiteNoEarlierRows`.

**Cost.** If the last console node then loses its disk too, that query's windows since the first death may not be computed again.
