# A reader that waited for a suspended site was stopped by an upgrade

**Found by.** `DrawnStepsTest`, when it was new.

**How it showed.** In 1 of the first 120 seeds, its new version found no checkpoint with the input since.

**Cause.** Results were now held for it, but `Catalog.inputKeptFrom` still went by the trios alone. And keeping its input moved the safe window back for all trios.

**Fix.** Both count the results that a plan reads.

**Test.** `ReadersInputsTest.aReaderThatWaitsForASuspendedSiteKeepsItsTableThroughAnUpgrade`.

**Cost.** None.
