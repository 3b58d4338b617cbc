# `(… LIMIT 5) OFFSET 2` gave five rows over a stream

**Found by** following the lead of an independent tester (a model), who had seen a similar question get a 400.

**How it showed.** The answer had rows 3 to 7, where 3 to 5 are right.

**Cause.** A divided question is printed from DuckDB's tree, and DuckDB prints a second set of closing clauses without the parentheses.

**Fix.** Such a question is refused, with the advice to write `SELECT * FROM (…)`. Doing that for the user could change what a name in the outer `ORDER BY` means.
We also tried to demand that every printed question parses to the same tree. Of 47 statements that cover the dialect, that refused three harmless ones, such as any with `VALUES`, and no other changed its answer.

**Test.** `RawRowsTest.aLimitInParenthesesIsNotMergedWithWhatFollows`.

**Cost.** `(… OFFSET 5) LIMIT 2`, which happened to be right, is refused too.

We later held 77 more questions with unusual syntax against one table, in case DuckDB printed those wrongly too. Only a second `ORDER BY` differed: it got a parser's error, and now gets this refusal.
