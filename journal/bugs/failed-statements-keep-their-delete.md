# Statements that failed together kept their DELETE

**Found by** an independent tester (a model).

**How it showed.** A `DELETE` and a bad `INSERT` in one message, pipeline or batch left the table empty.

**Cause.** Outside `BEGIN`, changes were sent early: for a count, another table, a `SELECT` or their size.

**Fix.** Only the end of a transaction sends changes. See [postgres-port](../postgres-port.md).

**Test.** `PostgresClientsTest.statementsThatAreSentTogetherFailTogetherAndEachDeleteHasItsCount`.

**Cost.** Such a message can no longer change two tables, or read one that it has changed.
