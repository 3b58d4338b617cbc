# An untyped parameter was rounded

**Found by** an independent tester (a model).

**How it showed.** `id > $1` compared 1.5 as 2.

**Cause.** It went to DuckDB as a bare string, which that rounds to the type beside it.

**Fix.** It takes the type of its place, and is read as PostgreSQL reads that. The engine also refuses any quoted number that it would round, at every entrance.

**Test.** `PostgresClientsTest.anUntypedParameterTakesTheTypeOfItsPlaceAndIsNeverRounded`.

**Cost.** A further question for an untyped fraction or array.
