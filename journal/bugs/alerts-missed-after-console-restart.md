# Rows from while the alerting nodes were down never alerted

**Found by.** An independent tester (a model).

**How it showed.** After a restart of 5 s, 24 rows reached consoles but not Alertmanager, and none counted as skipped.

**Cause.** Alerts began at the newest window.

**Fix.** `AlertRoute` begins a minute before a feed's newest window. A lease ends at most 75 s after its row, unless results are stale, so reading a row again prolongs nothing. See [alerts through restarts](../alert-continuity.md).

**Test.** `AlertsTest.rowsFromWhileTheNodeWasDownAlertAndOthersAreNotProlonged`.

**Cost.** A start reads 60 windows of each alerting query. A row that comes 45 s late fires for 30 s, not 60. Rows that were already 45 s old at a start are not counted, since the node may have sent them.
