# Questions about a large table got 400

**Found by** an independent tester (a model). It began at 700,000 rows.

**Cause.** The whole table was one line of JSON, longer than the engine takes.

**Fix.** `Tables` writes lines of about 1 MiB.

**Test.** `CoverageTest.aTableMayBeLarger…`, and the script of this name.

**Cost.** One more pass over the rows.
