# A past span of a query that waits for late rows was answered short

**Found by** an independent tester (a model), by reading.

**How it showed.** In a test, a query had an allowed lateness of five minutes. A question about a minute that had ended four minutes before got nine of its seconds, with no mark.

**Cause.** An answer owed only the windows that were due.

**Fix.** A span that ended over 5 s ago owes all its windows, so the question waits for them or names them. To owe them always would refuse every dashboard of such a query, since those ask up to the present.

**Test.** `CoverageTest.aPastSpanLacksTheWindowsThatStillWaitForLateRows`.

**Cost.** A report on the last hour must wait for the lateness.
