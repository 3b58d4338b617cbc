# Parameters were described as type 0

**Found by** an independent tester (a model).

**How it showed.** asyncpg could use no parameter.

**Cause.** Nothing inferred types.

**Fix.** See [postgres-port](../postgres-port.md).

**Test.** `PostgresClientsTest.anUntypedParameterTakesTheTypeOfItsPlaceAndIsNeverRounded`.

**Cost.** A further question for each description.
