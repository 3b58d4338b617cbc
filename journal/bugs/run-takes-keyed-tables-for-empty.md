# `braid run` over an export joined an empty keyed table, and gave no mark

**Found by** an independent tester (a model), by reading the code.

**How it showed.** A query that joins such a table gave no rows, and its windows passed for whole.

**Cause.** No export has those rows, and only tables over streams counted as lacking.

**Fix.** Over an export, every window of such a query is partial. That holds if the scripts insert rows too, since the cluster's table may have changed since.

**Test.** `RunOverExportsTest.noExportHasAKeyedTable`.

**Cost.** A run that has the right rows can't know it, and says `partial` too.
