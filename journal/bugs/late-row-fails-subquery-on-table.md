# A `LATEST` took no late row if its view filtered by a subquery on a table

**Found by** an independent tester (a model), on real processes.

**How it showed.** A backlog's keys never reached it.

**Cause.** Every aggregating subquery counted as one over a stream, whose verdict needs the whole second.

**Fix.** One over tables lets late rows through, as a join with them does.

**Test.** `LateRowsTest.aLateRowPassesASubqueryOnATable`.

**Cost.** [A table that 0.5 began](../amended-plans.md) is filled as before, until its readers are dropped.
