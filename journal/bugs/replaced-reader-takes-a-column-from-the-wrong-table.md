# A replaced reader took a column from the wrong table

**Found by.** An independent tester (a model).

**How it showed.** An input gained a column `v`, and its reader was replaced by a text with `AND v > 100` in a subquery over its `LATEST`. That counted 70 rows, and a new query with the same text 3. A `SELECT DISTINCT *` over a wider input counted too few.

**Cause.** The fix of [wider-input-refuses-every-upgrade](wider-input-refuses-every-upgrade.md) hid the gained columns that the text's outline didn't mention. Outlines are for the names of relations, and skip a word after `AND`. So `v` bound to the outer query.

**Fix.** The columns are hidden only if the text [means the same](../what-a-query-depends-on.md#a-stored-query-keeps-its-meaning) with and without them. Otherwise the replacement gets 409.

**Test.** `ReadersMeaningTest.aReplacementThatMeansSomethingElseWithoutTheNewColumnIsRefused`. `SameMeaningTest`.

**Cost.** A replacement that would lose a table is planned once more and bound twice more for each input that has changed.
