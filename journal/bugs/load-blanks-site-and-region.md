# `table load` blanked a misspelt site, region or source

**Found by** an independent tester (a model).

**How it showed.** A header with `stie` loaded nulls, and exited with 0.

**Cause.** The reader let any header lack the columns that Braid adds to a stream's rows.

**Fix.** A table's reader has no such columns.

**Test.** `CsvTest.aFileThatCouldBeMisreadIsRefused`.

**Cost.** None known.
