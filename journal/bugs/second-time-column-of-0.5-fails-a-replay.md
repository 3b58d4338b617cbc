# A second time column made 0.5's raw history unfit for replays

**Found by** an independent tester (a model), on real processes.

**How it showed.** After the upgrade, a query that started in raw history got no window if its stream had a second `TIMESTAMP NOT NULL` column.

**Cause.** New files store such a column as nullable, and the reader expected that of 0.5's files too. `PieceCutter` also took every file for a new one, and so left 0.5's to DuckDB.

**Fix.** Both go by the file's layout.

**Test.** `FormerLayoutTest`.

**Cost.** None.
