# An alert of a query that gives rows once a minute resolved and fired every minute

**Found by** an independent tester of the clients (a model), by reading. In a test, five rows a minute apart notified three times.

**Cause.** The lease was 60 s, so it ended just as the next row was due. Stale results held an alert only if its row was at most 45 s older than the newest window.

**Fix.** A lease lasts until at least 70 s after the row's window, and stale results hold a row that is under a minute older.

**Tests.** `FiringAlertsTest.aRowThatComesOnceAMinuteStaysOneAlert` and `alsoThroughAStallLateInTheMinute`, which failed before. The test of the limit now waits 10 s longer for the leases to end.

**Cost.** An alert resolves after 70 to 75 s, not 60 to 75.
