# The PostgreSQL sink dropped `kept_in_tables`

**Found by** an independent tester of the connectors (a model), by reading. After a forced suspension, a row said that a site was left out, although its earlier rows still counted.

**Cause.** The field is new in this round, and the table had no column for it. `tables_lack_sites`, which came later the same day, was missed likewise, as another tester (a model) pointed out.

**Fix.** New tables have both columns. An older table gains each when the first such window comes, so a sink with no right to alter it runs on until then, and then exits with the reason.

**Test.** The end of `SinkTest.postgresGetsEachWindowOnce`, which failed before.

**Cost.** One more query for each such window.
