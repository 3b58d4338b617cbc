# A waiting reader of two tables counted late rows twice

**Found by** an independent tester (a model), on real processes.

**How it showed.** Counts of 1 became 2.

**Cause.** Both tables had [missed](waiting-reader-is-refused-a-table.md) the same arrivals, and their one site stage added them to a frame for each.

**Fix.** A frame reads each window of arrivals once. In another frame they do no harm, since they tie with the rows that they made.

**Test.** `MissedReadsTest`.

**Cost.** None.
