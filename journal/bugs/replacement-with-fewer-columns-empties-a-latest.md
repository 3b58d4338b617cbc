# A replacement that took a column out of a `LATEST` emptied it in silence

**Found by** an independent tester (a model), from the code.

**How it showed.** It got 200 in virtual time.

**Cause.** Only a table with the same or more columns counted as resembling the old one.

**Fix.** One with fewer does too, and gets 409.

**Test.** `SameLatestTest.aReplacementThatTakesAColumnOutOfItsTableIsRefused`.

**Cost.** Such a query must be dropped first.
