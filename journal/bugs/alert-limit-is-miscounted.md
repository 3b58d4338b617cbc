# Past the limit on alerts, too many fired and too few were counted

**Found by** an independent tester of the clients (a model). Of 6,000 rows, 2,000 fired at once and 2 were counted as skipped.

**Cause.** Only a window's first 1,001 rows were read, and an alert gave up its place after 45 s although it fired for 60 s or more.

**Fix.** Every row is read, `more_rows` is counted, and a place is kept until the lease ends. By the code, each row was also counted once for each Alertmanager; now only the first counts, which has no test.

**Test.** `FiringAlertsTest`: `theLimitHoldsUntilLeasesEndAndEverySkippedRowIsCounted`, `rowsThatWereCutOffAreCounted` and `anAlertGoesOnThoughItsRowMovesFarDown`.

**Cost.** A node parses up to 10,000 rows of an alerting query's window, where it parsed 1,001.

**Rerun.** In the tester's script 1,000 alerts fired and 5,000 rows were counted.
