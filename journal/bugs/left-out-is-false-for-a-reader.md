# `left_out` was always false for a reader

**Found by.** An independent tester (a model).

**How it showed.** A report that adds left-out rows back gave 3 where 7 were saved.

**Cause.** The function went by the query's own absences, and a reader has none.

**Fix.** `Inputs.absences` adds those of all levels below, shifted by each look-back. They pass to the reader when a version that tells of them leaves the catalog.

**Test.** `ReadersInputsTest.theCatalogKnowsWhichOfAReadersWindowsLeftASiteOutEvenOnceItsInputIsGone`.

**Cost.** None.
