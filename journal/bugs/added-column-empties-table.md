# After a stream gained a column, sending a query's unchanged text again emptied its table

**Found by** an independent tester of this round's fixes (a model), who saw ten keys become none and listed it only as a lead, since the manual allowed it. Any deployment that sends its SQL file again would have met it.

**Cause.** With `OR REPLACE` the text picks up the new column. The table then has other columns, and such a table started empty.

**Fix.** A table that has all of an ending table's columns, and its key, resembles it, so the replacement gets 409. Carrying the rows over with nulls would be better, and needs a migration of the table's files.

**Test.** `TableIdentityTest.soIsTheSameScriptOnceItWouldPickUpAnAddedColumn`: 124 keys became 0 before. Later it was widened to `SELECT *` views, a union and a semi-join, and made to require the 409. Those cases passed at once.

**Cost.** To replace such a query after `ALTER STREAM`, list the table's old columns, or drop the query first.
