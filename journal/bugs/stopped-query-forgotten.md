# A stopped query vanished with its table

**Found by** an independent tester of replicas (a model). One retention time after its stop, a query was no longer listed, and `CREATE OR REPLACE` made a new one with an empty table.

**Cause.** The placer removed every ended version once its windows had expired, and the trios then deleted their shares.

**Fix.** A name's newest version stays while it is stopped.

**Test.** `TableCustodyTest.aStoppedQueryKeepsItsTableForLongerThanTheRetentionTime`, for both kinds of table. It got 404 before.
The script that first showed it passes on real processes.

**Cost.** The trios keep such a table up to date until somebody replaces or drops the query.
