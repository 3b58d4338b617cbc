# An added column's values depended on earlier questions

**Found by** an independent tester (a model). `sum(hops)` was null at one member and 70 at another.

**Cause.** Files had only the columns of the moment when they were written, and the view filled the rest with nulls.

**Fix.** Files keep each row's other fields. `AddedColumns` reads later columns from those, through a Java function in DuckDB that runs the very parser which queries use. A cast in SQL would have differed on addresses and bad values. Copies of the log that 0.5 wrote are made again.

**Test.** `CoverageTest.anAddedColumnHas…`, and the script of this name.

**Cost.** A call into Java for each older row that has other fields, when the question reads that column. Files that 0.5 wrote under a retention never had those fields, so they give nulls.
