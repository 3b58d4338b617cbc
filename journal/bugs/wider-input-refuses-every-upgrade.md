# Every upgrade was refused once a read query had gained a column

**Found by.** An independent tester (a model).

**How it showed.** Each node said that a table lacked rows, and that its query must be dropped. Replacing the reader by its own text got 409.

**Cause.** As in [switch-empties-a-table-over-results](switch-empties-a-table-over-results.md), with the first input expired.

**Fix.** [A reader is bound](../what-a-query-depends-on.md#a-stored-query-keeps-its-meaning) to the columns and lateness that it was planned on. A replacement that neither names nor shows the new column keeps the table.

**Test.** `ReadersMeaningTest.anUpgradeChangesNoReader`. `ReadersMeaningTest.aReplacementKeepsTheTableUnlessItAsksForANewColumn`.

**Cost.** None.
