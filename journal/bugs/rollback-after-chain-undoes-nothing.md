# After AND CHAIN, ROLLBACK undid nothing

**Found by** an independent tester (a model).

**How it showed.** `COMMIT AND CHAIN`, a `DELETE` and `ROLLBACK` left the table empty.

**Cause.** Words after the first were dropped, so no transaction began.

**Fix.** `Command` must match every word, and a chain begins the next transaction in the same mode.

**Test.** `PostgresClientsTest.noRowGoesThatPostgreSqlWouldKeep`.

**Cost.** None known.
