# Over an export with no rows, `braid run` called an empty `LATEST` whole

**Found by** an independent tester (a model), on real processes.

**How it showed.** The run counted 0 keys with no mark, and the consoles 100.

**Cause.** Only lines with rows said that a file was an export, and none gave its span.

**Fix.** Every export begins with a heading. A window is also partial if it needs a gap between files, or a stream with no input. See [the design](../what-an-export-covers.md).

**Test.** `RunOverExportsTest.anExportWithNoRowsGivesItsSpanAndLacksAnOlderTable` and `aWindowThatNeedsWhatNoFileCoversIsPartial`, and `ExportCommandTest`.

**Cost.** A line for each site. An empty file that 0.7 wrote still says nothing.
