# Removing a console node gave up the only copy of kept results

**Found by** an independent tester (a model), on real processes.

**How it showed.** `ok-to-stop` and `nodes remove` agreed while the new console node had 1 MB of 19, and showed no warning.

**Cause.** The guard knew only the windows that consoles can read, and no report told of history's files. The warning came only when a round of fetching ended.

**Fix.** `Survey` derives the report and the warning from the files, on its own thread. See [the inventory](../inventory.md).

**Test.** `InventoryTest.aConsoleNodeStaysUntilAnotherHasItsHistory` and `KeepingTest.aGapIsReportedUntilItsFileHasCome`.

**Cost.** A removal first asks the other holders, which takes 1.2 s if one is down.
