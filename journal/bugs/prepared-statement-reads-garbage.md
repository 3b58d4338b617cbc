# A prepared statement read 7 as 4619567317775286272

**Found by** an independent tester (a model).

**How it showed.** After a column went from `BIGINT` to `DOUBLE`, pgJDBC and asyncpg decoded the new bytes by the old type.

**Cause.** The port forgot which columns it had described.

**Fix.** `Prepared` remembers them. Rows with other names or types and no description of their own get PostgreSQL's error, on which drivers prepare again.

**Test.** `PostgresClientsTest.aPreparedStatementNeverReadsNewColumnsAsTheOldOnes`.

**Cost.** None known.
