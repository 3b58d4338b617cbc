# A cluster with some dozens of tables couldn't be backed up

**Found by** an independent tester (a model), on real processes.

**How it showed.** With 60 tables and links of 80 ms, `catalog backup` timed out at every node.

**Cause.** All tables were read in turn within one request's time.

**Fix.** The command reads each table with its own request. In `GET catalog`, each table gets its own time.

**Test.** `RestoreTest.tablesOutlastTheTimeOfOneRequest` and `BackupsTest.eachTableIsReadByItselfAndOneThatIsMadeMeanwhileToo`.

**Cost.** `GET catalog` now refuses rows that take over an eighth of the heap in all, which the deadline used to prevent by chance. The command has that limit only for each table.
