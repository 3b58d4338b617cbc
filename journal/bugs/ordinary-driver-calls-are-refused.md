# Lists, addresses, dates and intervals failed in common drivers

**Found by** an independent tester (a model).

**How it showed.** psycopg's lists and addresses, and pgJDBC's `setDate` and intervals, each gave an error.

**Cause.** Unknown types were taken for text, and `pg_type` lacked a column.

**Fix.** `ClientType` and `Argument` read those types, in text and binary.

**Test.** `PostgresClientsTest.jdbcSendsADateAndReadsAnInterval`. `PostgresClientsTest.anUntypedParameterTakesTheTypeOfItsPlaceAndIsNeverRounded`.

**Cost.** None known.
