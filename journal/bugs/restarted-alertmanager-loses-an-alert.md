# A restart of Alertmanager lost an alert

**Found by** an independent tester (a model). The row came once, Alertmanager restarted within its `group_wait`, and nobody was told.

**Cause.** Alertmanager keeps alerts only in memory, and expects its clients to repeat them. Braid repeated one only after a newer row.

**Fix.** An alert is repeated every 15 s while its row is under 45 s old, with its lease unchanged.

**Test.** `FiringAlertsTest.aBriefRowIsSentAgain…`, which failed first.

**Cost.** Up to three more posts for each brief alert.
