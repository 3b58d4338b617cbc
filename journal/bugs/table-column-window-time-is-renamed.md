# A table's column `window_time` is renamed in one-off SQL

**Found by** an independent tester (a model).

`WHERE window_time IN (SELECT window_time FROM acknowledged)` gave every row, since the inner name bound to the outer query.

**Cause.** A table reaches the engine as a window, whose file gives such a column a `_`. The view hid the window's own columns, and didn't give the name back. A stream's `arrival_time` and `braid_other_fields` had the same fault.

**Fix.** A column is renamed only where the question sees the other one: a query's `window_time`, and a stream's `late`.

**Tests.** `CoverageTest.aTablesColumnsKeepTheirNames` and `aStreamsColumnKeepsANameThatOnlyItsFilesUse`, in history.
