# The sink tried a wrong password at PgBouncer for ever

**Found by** an independent tester (a model). It never exited.

**Cause.** PgBouncer gives 08P01 for all its errors, and class 08 counted as passing.

**Fix.** `PostgresFailures` tells a refused login by PgBouncer's text, since nothing else differs.

**Test.** `SinkTest.aPoolersRefusalOfTheLoginIsFinalAndItsOtherErrorsAreNot`.

**Cost.** None.
