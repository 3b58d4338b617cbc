# One far time failed questions about the other rows

**Found by** an independent tester (a model). Every read of that column got 400.

**Cause.** DuckDB overflows as it decodes a row group with such milliseconds, before any filter.

**Fix.** `RowBuffer` stores null, and puts the number among the row's other fields, where replays find it. Null alone would have changed what a query from the past computes.

**Test.** `CoverageTest.aFarTimeIsNull…`, and the script of this name.

**Cost.** Such columns are optional in the files. **Left:** a file that 0.5 wrote with such a time, under a retention, still fails reads of that column.
