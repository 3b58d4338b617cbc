# `pg_restore` ended a sink whose role doesn't own its table

**Found by** an independent tester (a model). It exited with "permission denied".

**Cause.** A restore grants rights last, and the sink took their lack for final. So it did a missing database, as after `dropdb`.

**Fix.** A delivered window proves the settings. From then on `PostgresFailures` takes a missing database, schema, column or right for passing.

**Test.** `SinkTest.postgresGetsEachWindowOnce`, on a real PostgreSQL.

**Cost.** A sink whose rights are withdrawn for good logs that every 2 s, and doesn't exit.
