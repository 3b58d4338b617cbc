# `braid run` on an export lacked a table's older rows, and didn't say so

**Found by** an independent tester (a model), on real processes.

**How it showed.** Every window of an `ASOF JOIN` differed from the cluster's, and none was `partial`.

**Cause.** A `LATEST` counted as whole from wherever it began, and in a run it begins with the span.

**Fix.** On an export, such a query's windows are `partial` unless the export shows that its tables began no sooner than the run. Marking them always would have marked a whole replay too. Noting only the older tables would have left 0.5's exports, and empty ones, unmarked.

**Test.** `RunCommandTest.anExportLacksTheOlderRowsOfALatestAndSaysSo`, `ExportCommandTest` and `SameLatestTest.aStreamsPageSaysWhereEachQuerysTablesBegan`.

**Cost.** A stream's page and some lines of an export gain `latest_from`. The run still lacks those rows.
