# Two readers filled one `LATEST` from different panes

**Found by** an independent tester (a model), by reading the code.

**How it showed.** In the simulator, two queries had the same `LATEST` over a window of two hours. The first summed 124 rows, and the later one 34.

**Cause.** The later query took the table's baseline, but began its own panes. So it overwrote its copy with the sums of a part of the window.

**Fix.** Panes that fill a `LATEST` are shared among its readers, by the rule that chooses the table. Other panes stay a query's own.

**Test.** `LatestOfPanesTest`, for panes with shares and with a baseline.

**Cost.** None. Readers with different lateness were [mended later](lateness-keeps-same-latest-apart.md).
