# Two typed sinks lost each other's rows

**Found by** an independent tester (a model). Two tenants' sinks with different `--table`s shared a schema. Half of the windows that counted as delivered had no rows.

**Cause.** Both wrote to the table of the query's name, with `ON CONFLICT DO NOTHING`.

**Fix.** A taken key now fails the whole window. The sink tries once more without the rows that are there with the very same values, which are its own after a loss of the other table alone. Then it gives the query up, and names the cause.

**Test.** `SinkTest.postgresGetsEachWindowOnce`, on a real PostgreSQL (`assertAWindowIsNeverRecordedWithoutItsTypedRows`).

**Cost.** One of two such sinks ends, until it gets a schema of its own.
