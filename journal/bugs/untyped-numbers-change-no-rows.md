# Changes refused untyped numbers

**Found by** an independent tester (a model).

**How it showed.** node-postgres could insert or delete by no number or boolean.

**Cause.** They went into the script as text.

**Fix.** `ChangeStatement` gives a value the type of the column that it goes into, or is compared with.

**Test.** `PostgresClientsTest.anUntypedParameterTakesTheTypeOfItsPlaceAndIsNeverRounded`.

**Cost.** None known.
