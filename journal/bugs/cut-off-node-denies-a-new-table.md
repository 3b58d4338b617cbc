# A node that was cut off said that a new table didn't exist

**Found by** an independent tester (a model), on real processes.

**How it showed.** Statements, loads and questions got 400 or 404, so their clients tried no other node.

**Cause.** The node went by its own catalog.

**Fix.** It denies a name only once most of the catalog's members have confirmed its version, and otherwise gives 503. The same goes for tenants and the PostgreSQL port.

**Test.** `ChangeOrderTest.aNodeThatMissedACreationDoesNotDenyTheTable`, and the script for questions.

**Cost.** A misspelt name takes a round trip more. Without a majority it takes 4 s more, and gets 503.
