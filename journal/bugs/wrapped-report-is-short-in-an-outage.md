# A report on a span that is over is short in an outage

**Found by** an independent tester (a model).

With its bounds outside a subquery, in a `WITH` clause, in `JOIN … ON` or in a series, a report got a short sum at once. Its only mark was a warning, which drivers drop.

**Cause.** `GapCheck` saw only the `WHERE` beside the query's name, and took "no condition that I can see" for "runs up to the present".

**Options.**

| Option | Verdict |
| --- | --- |
| Give `ends_at` only to a question with a visible bound at the present | It refuses every question with no bound, such as "the newest window", in each outage. |
| Follow the name `window_time` through the question | A series or a table can have that name, and an alias can shift the time under it. |
| **Follow each column to its definition** | Chosen. The translation gives every source an alias of its own, so that is exact. |

**Fix.** `TimeTests` finds every comparison that a result's time reaches. One that needs only that time is tried on the overdue seconds, with both outcomes unless rows must pass it. Results' times may be compared with each other if every such test runs up to the present. Any other comparison, and `INTERSECT` or `EXCEPT` over times, is refused while windows are overdue.

It costs some sound questions their answer in an outage: one that fills gaps from a series up to `now()`, `HAVING max(window_time) > …`, and a join with last week. Nothing changes while the query is live.

My first version remembered each column's origins and took a recursive clause for a time, which refused any question with `WITH RECURSIVE`.

**Test.** `StaleAnswersTest` has forms that must be refused, and forms that must still be answered. A tester then found more of [both](report-with-a-derived-end-is-short.md) [kinds](dashboards-are-refused-in-an-outage.md).
