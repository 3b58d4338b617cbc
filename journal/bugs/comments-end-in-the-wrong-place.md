# Comments ended in the wrong place

**Found by** an independent tester (a model).

**How it showed.** A `WHERE` after a carriage return was lost, and a `DELETE` within nested comments ran.

**Cause.** The port ended `--` only at a line feed, and neither lexer nested.

**Fix.** The port reads comments as PostgreSQL does. A new script with a comment inside a comment is refused, and so is `//` after a value in a `DELETE`.

**Test.** `PostgresClientsTest.noRowGoesThatPostgreSqlWouldKeep`. Also `RefusalsTest`.

**Cost.** Such a script must use `--`. Stored texts keep their meaning.
