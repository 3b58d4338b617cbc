# Alerts with long texts ran every console node out of memory

**Found by.** An independent tester (a model).

**How it showed.** 160 different rows a second, of 10 kB each, ended all three nodes after a minute.

**Cause.** Alerts were bounded by number alone, for each query and Alertmanager, and each kept its texts twice. A post took 1,000 of any size.

**Fix.** `AlertBudget` bounds all of a node's alerts to an eighth of its heap, and gives no query or tenant more than is left for the others. An identity is a digest, and a post ends at 1 MiB of rows.

**Test.** `FiringAlertsTest.longTextsAreBoundedByTheirBytesAndLeaveRoomForOtherQueries`.

**Cost.** Rows past the bound start no alert, and are counted. Each row is hashed, off the loop.
