# A dropped query's rows went to the wrong customer

**Found by** an independent tester (a model). After a query was dropped and made again from the past, SQL gave one customer another's 48 rows.

**Cause.** As in [recreated-query-answers-with-dropped-rows](recreated-query-answers-with-dropped-rows.md).

**Fix.** The same.

**Test.** `CoverageTest.aQueryThatIsMadeAgain…`, and the script of this name.

**Cost.** The same.
