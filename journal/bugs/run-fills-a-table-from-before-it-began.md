# `braid run` filled a `LATEST` with rows from before the cluster's table began

**Found by** an independent tester (a model), on real processes.

**How it showed.** The run counted 100 and then 105 keys, and the consoles 0 and then 5.

**Cause.** `latest_from` only decided whether to say `partial`. The table still took rows from the run's first window.

**Fix.** The query begins afresh where its tables began, and earlier windows are partial. If they began at different times, all are. See [the design](../what-an-export-covers.md).

**Test.** `RunOverExportsTest.aTableTakesNoRowFromBeforeTheClustersBegan`.

**Cost.** A stream's page gains `newest_latest_from`.
