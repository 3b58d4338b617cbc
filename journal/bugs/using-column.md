# The shared column of `USING` was taken for an alias, or was null

- **Found by** an independent tester of SQL (a model).
- **How it showed.** `HAVING` and `QUALIFY` used a selected name in place of the `USING` column, and nested `RIGHT JOIN`s gave it as null.
- **Cause.** Only a name that exactly one table has was marked as a column. And Calcite writes the shared column from the first two tables that have it, which was guarded on one side of a `RIGHT JOIN` only.
- **Fix.** Both forms are refused, with what to write. The guard counts both sides.
- **Test.** Cases of `RefusalsTest`. The nested case selects another column, since with assertions on Calcite fails on the shared one before the guard is reached.
- **Cost.** These rare forms are refused rather than answered.
- **Result.** The tester's script passes.
