# At the PostgreSQL port, a `DELETE` removed other rows than its `SELECT` had shown

**Found by** an independent tester (a model), on real processes, as a lead.

**How it showed.** `ORDER BY n DESC LIMIT 1` put nulls first in one and last in the other. `round`, `concat` and `extract` differed, and `n / 0 IS NULL` deleted every row.

**Cause.** A `SELECT` runs in PostgreSQL's dialect, and a `DELETE` in that of scripts.

**Fix.** The port takes only a listed set of forms that both read alike. A list of the known differences would miss the next one. Running the `SELECT` and deleting its keys would take any condition, but could not see the transaction's earlier changes, and would not be atomic at the table trio.

A time with digits below the millisecond is still [cut before it is compared](port-refuses-spellings-of-0.5.md), which a `SELECT` doesn't do.

**Test.** `DeleteConditionTest`.

**Cost.** The port refuses functions, subqueries and most arithmetic in a `DELETE`, even where they would have agreed. A script still takes them.
