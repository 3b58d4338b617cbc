# A cut-off node denied new queries and streams, and left out a new column

**Found by** independent testers (models), on real processes.

**How it showed.** Of what was made during the cut, a query, its windows, its plan, a stream and its export got a final 404. A replaced query's new column got 400. `SELECT *` left out a stream's new column.

**Cause.** Batches, tables and questions each had their own check that the catalog is current. The other addresses had none.

**Fix.** The gateway holds every 404 under `/v1` until most of the catalog's members have confirmed that it lacks no name. Otherwise it gives 503. That is `UnknownNames`, which had served only batches.
A question that reads a relation and has a mistake is treated like one with an unknown name. Without a majority, a question about a stream must name its columns, as it must its sites.

Tables and questions keep their own checks. They also serve the PostgreSQL port, and go on with the request if the name turns up.

| Left as it was | Why |
| --- | --- |
| Lists, such as `GET queries`, come from the node's own catalog | A console at a cut-off site needs them. |
| `SELECT *` of a query's results asks no majority | The windows that a cut-off node has don't have the new column, and it refuses a span that it lacks. |
| An unknown query in `GET windows?queries=` gets its `end` at once | That event has no status, and the console asks again. |

Two reports did not repeat. Tables got 503 at all four of their addresses. A backup at a node that was woken after 1, 3 or 8 s had the new table, thanks to [an earlier fix](backup-at-a-returning-node-lacks-tables.md).

**Test.** `EventStreamTest.aNodeThatIsCutOffDeniesNoName`, `CoverageTest.aNodeThatMayNotKnowEveryColumn…` and the script of this name. All failed before.

**Cost.** Every 404, and every mistake in a question, takes a round trip more. Without a majority it takes 4 to 10 s, and is a 503.
