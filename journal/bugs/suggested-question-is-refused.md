# The console suggested a question that is always refused

**Found by** the developers, by reading. A tenant whose first query had an allowed lateness of 15 s or more got 503 for the page's own suggestion.

**Cause.** The question had no bound on time, and [an answer owes every window that has ended](report-lacks-waiting-windows.md).

**Fix.** A query's description has its lateness, also for tenants, and the suggestion ends that much before the present.

We weighed answering such questions again, as 0.5 did. But its manual promised the 503, and `window_time > now() - INTERVAL '10 minutes'` would sum half of its span with no mark.

**Test.** `TenantsTest.itIsToldTheLateness…`, which failed before, and the last test of `rows.test.js`.

**Cost.** One more field in a query's description.
