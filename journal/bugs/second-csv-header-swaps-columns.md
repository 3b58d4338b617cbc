# Joined CSV files were saved with swapped columns

**Found by** an independent tester (a model).

**How it showed.** After a second header in another order, values went to the wrong columns.

**Cause.** It was skipped as a bad row, and the first header stayed in force.

**Fix.** Each row is read by the last header.

**Test.** `CsvTest.aFileLoadsExactly`.

**Cost.** None known.
