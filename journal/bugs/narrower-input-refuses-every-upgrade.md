# Every upgrade was refused once a read query had lost a column

**Found by.** An independent tester (a model).

**How it showed.** A reader named a column without using it. Once its input had lost that, upgrades were refused and a restore left the reader out.

**Cause.** The text was planned again on the input's present columns.

**Fix.** [A reader is bound](../what-a-query-depends-on.md#a-stored-query-keeps-its-meaning) to the columns and lateness that it was planned on.

**Test.** `ReadersMeaningTest.anUpgradeChangesNoReader`. `ReadersMeaningTest.aRestoreChangesNoReader`.

**Cost.** None.
