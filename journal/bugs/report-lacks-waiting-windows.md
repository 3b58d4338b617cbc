# A past span of a query that waits for late rows was answered short

**Found by** an independent tester (a model), by reading. Another showed on real processes that the first fix fell short.

**How it showed.** In a test, a query had an allowed lateness of five minutes. A question about a minute that had ended four minutes before got nine of its seconds, with no mark.

**Cause.** An answer owed only the windows that were due.

**Fix.** An answer owes every window that has ended, as the manual says, so the question waits for them or names them.

**The first fix** spared dashboards, by owing those windows only for spans that were over. It judged that by the question's bounds, which err towards more time, so a span that was picked by a function or outside a subquery passed for one up to the present. A `GROUP BY` of hours has no bound at all.

**Test.** `CoverageTest.aQuestionLacksTheWindowsThatStillWaitForLateRows`.

**Cost.** Questions about such a query need a bound, unless its lateness is short enough to wait for.
