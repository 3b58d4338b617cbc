# A read-only transaction deleted rows

**Found by** an independent tester (a model).

**How it showed.** Seven ways to ask for `READ ONLY` were accepted, and a `DELETE` then emptied the table.

**Cause.** The port read only a command's first word, and ignored the login's options.

**Fix.** `Command` must match every word. The mode is obeyed, and `Settings` takes only values that are obeyed or harmless, at login too.

**Test.** `PostgresClientsTest.noRowGoesThatPostgreSqlWouldKeep`. Also `aLoginsOptionsAreObeyedOrRefused`.

**Cost.** Higher isolation levels and unknown settings are refused.
