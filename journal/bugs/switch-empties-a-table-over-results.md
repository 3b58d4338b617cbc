# An upgrade emptied a `LATEST` over a query that had gained a column

**Found by.** An independent tester (a model).

**How it showed.** 40 s after a switch, a table had 10 of its 110 keys, with no mark.

**Cause.** `Replanning` planned a reader's text on its input's present columns. A `LATEST` holds them all, so it became another table, and was rebuilt from results that count as empty if they lack a column.

**Fix.** [A reader is bound](../what-a-query-depends-on.md#a-stored-query-keeps-its-meaning) to the columns and lateness that it was planned on. For a reader of 0.7, `StoredReads` finds them again from its plan.

**Test.** `ReadersMeaningTest.anUpgradeChangesNoReader`.

**Cost.** A new section in the catalog, and a new field in backups.
