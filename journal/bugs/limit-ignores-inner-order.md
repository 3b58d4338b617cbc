# A `LIMIT` over an ordered view gave the least rows, not the first

**Found by** an independent tester of SQL (a model). `SELECT * FROM worst LIMIT 2` ignored the `ORDER BY` in `worst`. The standard allows that, but PostgreSQL keeps the order, and the result looks like a top list.
The same tester saw `(SELECT … LIMIT 5) ORDER BY k` refused with an exception's name. An earlier one read that a constant too large for a table's `DECIMAL` became null, even if `NOT NULL`.

**Cause.** A relation lost its order when it got a name. Calcite can't rewrite one `ORDER BY` directly within another. Constants were not checked against their column's scale.

**Fix.** A relation remembers its sorted form, and only a `LIMIT` or `OFFSET` directly over it reads that, so no other query's plan changes. A query that 0.3 made is restored with its old meaning.
A `SELECT *` goes between two `ORDER BY`s. The constant is refused.

**Left as they are,** and now in the manual, since programs for 0.3 may rely on them: `LIKE` has no default escape, as in the standard; a cast reads `true`, `t` and `1` but not `yes`; and `*` over a join calls a second `k` `k0`, so that `k` is not ambiguous.

**Tests.** `HandwrittenQueriesTest.aLimitKeepsTheOrderOfWhatItReads`, `aQueryInParenthesesCanBeOrderedAgain` and two cases of `RefusalsTest` failed before. `EarlierScriptsTest` has the restore.

**Cost.** Such a text gives other rows when it is sent again.
