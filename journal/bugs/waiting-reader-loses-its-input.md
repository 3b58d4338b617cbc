# A reader that waited for a suspended site lost the results that it reads

**Found by.** An independent tester (a model).

**How it showed.** After a suspension of twice the retention, its consoles got 410 and its table was lost.

**Cause.** A waiting query held only its own trios' logs. Results expired with the catalog's safe window, which moved on.

**Fix.** Results are kept from `Inputs.neededFrom`, which follows the holds of all the trios that a reader waits for, at any level.

**Test.** `ReadersInputsTest.aReaderThatWaitsForASuspendedSiteKeepsTheResultsThatItReads`.

**Cost.** Console nodes keep those results for as long as the reader waits, or until the site is retired. Other sites' batches still expire.
