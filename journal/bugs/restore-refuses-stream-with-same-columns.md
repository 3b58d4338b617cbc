# A restore refused the queries of a stream that had the same columns

**Found by** an independent tester (a model), on real processes.

**How it showed.** A column was added by `ALTER STREAM`, and later written into the cluster file's `CREATE STREAM`. After a total loss, no query of that stream was restored.

**Cause.** Columns were compared together with the mark that says how they were declared. A difference in options was also reported as one in columns.

**Fix.** `StreamRestore` compares names, types and nullability, and adds what is lacking by `ALTER STREAM` statements of its own. Columns and options are decided apart.

**Test.** `RestoreTest.aColumnIsTheSameWhicheverStatementDeclaredIt`.

**Cost.** None.
