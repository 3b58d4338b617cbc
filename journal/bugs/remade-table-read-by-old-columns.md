# A question could read a new table by a dropped one's columns

**Found by** reading the code.

**How it showed.** In a test: a table was dropped and made again between a question's look at the catalog and its fetch of the rows. The answer had nulls under the old columns, and would have used the old tenant column.

**Cause.** The rows are fetched by name.

**Fix.** The question checks afterwards that the name still has the same table, and is refused if not.

**Test.** `CoverageTest.aTableThatIsMadeAgainMeanwhileIsNotReadByTheOldColumns`.

**Cost.** None.
