# A SERIALIZABLE transaction lost a change

**Found by** an independent tester (a model).

**How it showed.** Two such transactions each read a row and replaced it, and both committed.

**Cause.** Isolation levels were accepted and ignored.

**Fix.** Any but `READ COMMITTED` is refused.

**Test.** `PostgresClientsTest.noRowGoesThatPostgreSqlWouldKeep`.

**Cost.** A client that asks for one must stop asking.
