# The typed sink needed the right to read its table

**Found by** an independent tester (a model). It was a regression of [the refill](restore-of-typed-table-leaves-hole.md).

**Cause.** The check for lost rows reads the table.

**Fix.** A role that may only insert goes without the check.

**Test.** `SinkTest.assertRowsThatOnlyTheTypedTableLostComeAgain`.

**Cost.** Such a sink doesn't notice a restore of that table alone.
