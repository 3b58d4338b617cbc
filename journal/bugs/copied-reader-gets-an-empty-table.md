# A copy of a reader got an empty `LATEST`

**Found by** an independent tester (a model), once, on real processes. After an input had gained a column, a new query with the very text of a running reader showed 2 keys, where that reader showed 52. Nothing marked it. Dropping the old reader then lost the table.

**Cause.** A `LATEST` over results holds all their columns, so the gained one made it another table. The rule that hides such a column from a text that doesn't use it looked only at the query's own earlier version.

**Fix.** `StandingTables` tries the columns that any reader with a table was planned on. It takes the plan that loses the fewest of the query's own tables, and then the one that starts the fewest. That also covers a replacement that adds another reader's table.

**Tests.** `ReadersMeaningTest.aCopyUnderAnotherNameSharesTheTable` and `soDoesAReplacementThatAddsIt` failed without it.

**Cost.** A reader that would start a table is planned again for each other set of columns that its inputs have had. A copy that asks to start before the shared table's first window now gets 409, as it does where no column was gained.

**Not changed.** A stream's added column still makes another table. Its user asks for that column by `ALTER STREAM`, and a view says which columns a table has.
