# Overlapping exports counted rows twice if the stream gained a column between them

**Found by** an independent tester (a model), on real processes.

**How it showed.** 40 rows a window where the consoles got 20.

**Cause.** `part_of` is a digest of the columns at the time of the export, so a field that became a column gave the batch another one.

**Fix.** Exported lines of one source that overlap are one batch, as at its site. Their rows are compared under the run's columns. Exports whose `--only` differs in a column that the run lacks are refused, since their rows can't be told apart. See [the design](../what-an-export-covers.md).

**Test.** `RunOverExportsTest.aBatchCountsOnceWhicheverColumnsItWasExportedWith`.

**Cost.** One more entry in a tree for each batch of a run.
